# Precedes the shell examples of a page in tests/test_manual.py. PATH has only the commands that an
# example may run unchanged. These functions replace those that would take minutes, change the machine
# or contact another host, and check as much of each as they can.
set -euo pipefail

pennon() {
    case "$1 ${2:-}" in
    bench\ run | bench\ capacity | bench\ peers | bench\ overload) "$PENNON_BINARY" "$@" --dry-run ;;
    store-sim\ * | catalog\ * | cache\ *) "$PENNON_BINARY" "$@" --print-config ;;
    # A flag that is unknown, or whose value is malformed, fails before --help is reached.
    bench\ * | demo\ * | dev\ * | indexer\ * | membership\ *) "$PENNON_BINARY" "$@" --help ;;
    *) env -u PENNON_CA_FILE PENNON_URL="$URL" PENNON_API_KEY="$KEY" "$PENNON_BINARY" "$@" ;;
    esac
}

cargo() {
    if [[ $* = 'run --release -- '* ]]; then pennon "${@:4}"; return; fi
    [[ $* =~ -p\ ([a-z-]+)(\ --(example|test)\ ([a-z_]+))? ]]
    local path=$REPOSITORY_ROOT/crates/${BASH_REMATCH[1]}${BASH_REMATCH[2]:+/${BASH_REMATCH[3]}s/${BASH_REMATCH[4]}}
    [ -e "$path" ] || [ -e "$path.rs" ]
}

scripts/test() {
    local argument
    for argument; do
        grep -qE -- "^\[$argument\]$|[ |]$argument(\)| \|)" "$REPOSITORY_ROOT"/{tests/subsystems.toml,scripts/test}
    done
}

curl() { command curl --silent --show-error --fail-with-body --noproxy '*' "$@"; }

# Loads the installed files, as the unit's ExecStart does.
systemctl() (
    local role=${3#pennon@}
    set -a
    . root/etc/pennon/secrets.env
    root/usr/local/bin/pennon "$role" --config "root/etc/pennon/$role.toml" --print-config
)

install() {
    local arguments=$*
    command install ${arguments/-o pennon/}
}

helm() {
    local arguments=${*:2}
    ! type -P helm || command helm template --kube-version=1.35.0 ${arguments/--wait/}
}

kubectl() { :; }
pip() { :; }
useradd() { :; }
