"""Builds a stand-in for the next release, for test_upgrade.py, and prints the binary's path.

It is this source with a new cluster version, protocol version, log record, field of the state and
field of two messages. It also shows how a release adds them.

Usage: python tests/next_release.py
"""

import os
import re
import subprocess
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parent.parent
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY_ROOT / "target")).absolute()
RELEASE_NAME = "0.0.0-next"
SOURCE_PATTERNS = [
    "Cargo.*",
    "crates/**/*",
    "python/Cargo.toml",
    "python/src/**/*",
    "docs/metrics.md",
]


def append_member(header: str, member: str) -> tuple[str, str]:
    """The substitution that adds `member` at the end of the type that starts with `header`."""
    return rf"({header} \{{.*?)\n\}}", rf"\1\n{member}\n}}"


# A pattern and its replacement, for each file.
CHANGES = {
    "Cargo.toml": [(r'\nversion = "[^"]+"', f'\nversion = "{RELEASE_NAME}"')],
    "crates/pennon/Cargo.toml": [
        (r"\Z", '\n[[bin]]\nname = "pennon-next"\npath = "src/main.rs"\n')
    ],
    "crates/pennon-core/src/stored_format.rs": [
        append_member("pub enum FormatVersion", "Next,"),
        (r"(CURRENT: Self = Self::)\w+", r"\1Next"),
        (r"(\[Self::V1,.*?)\]", r"\1, Self::Next]"),
    ],
    "crates/pennon-transport/src/handshake.rs": [
        (r"(PROTOCOL_VERSIONS: RangeInclusive<u16> = \d+\.\.=\d+)", r"\1 + 1")
    ],
    "crates/pennon-proto/src/catalog.rs": [
        append_member("pub struct Heartbeat", "#[serde(default)] pub note: String,"),
        append_member("pub struct HeartbeatReply", "#[serde(default)] pub note: String,"),
    ],
    "crates/pennon-catalog-client/src/session.rs": [
        (r"\| Heartbeat \{", '| Heartbeat { note: "next".into(),'),
        (r"let HeartbeatReply \{", "let HeartbeatReply { note: _,"),
    ],
    "crates/pennon-catalog/src/leader.rs": [
        (r"&HeartbeatReply \{", '&HeartbeatReply { note: "next".into(),')
    ],
    "crates/pennon-catalog/src/state/mod.rs": [
        append_member("enum Record", "CountTick,"),
        append_member("struct CatalogState", "#[serde(default)] tick_count: u64,"),
        (
            r"Record::Tick\(tick\) =>",
            r"""Record::CountTick => {
                self.tick_count += 1;
                metrics::gauge!("pennon_next_tick_count").set(self.tick_count as f64);
            }
            \g<0>""",
        ),
    ],
    "crates/pennon-catalog/src/sequencer.rs": [
        (
            r"self\.add_record\(&Record::Tick.*?;",
            r"""\g<0>
            if self.cluster_version >= FormatVersion::Next {
                self.add_record(&Record::CountTick, None, None);
            }""",
        )
    ],
}


def read_changed_source(name: str) -> bytes:
    contents = (REPOSITORY_ROOT / name).read_bytes()
    for pattern, replacement in CHANGES.get(name, []):
        text, match_count = re.subn(
            pattern, replacement, contents.decode(), count=1, flags=re.DOTALL
        )
        if match_count == 0:
            raise RuntimeError(f"{name} has no match for {pattern!r}")
        contents = text.encode()
    return contents


def build_next_release() -> Path:
    """It shares the third-party crates of the workspace's release build."""
    source_directory = TARGET_DIRECTORY / "next-release"
    for path in (path for pattern in SOURCE_PATTERNS for path in REPOSITORY_ROOT.glob(pattern)):
        name = str(path.relative_to(REPOSITORY_ROOT))
        copy = source_directory / name
        # Cargo rebuilds by modification times.
        if path.is_file() and (not copy.exists() or copy.read_bytes() != read_changed_source(name)):
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(read_changed_source(name))
    command = ["cargo", "build", "--quiet", "--offline", "--release", "--bin", "pennon-next"]
    # An example selects the features of the dev-dependencies, as `cargo test --workspace` does.
    command += ["--workspace", "--example", "store_benchmark"]
    subprocess.run([*command, "--target-dir", TARGET_DIRECTORY], cwd=source_directory, check=True)
    return TARGET_DIRECTORY / "release" / "pennon-next"


if __name__ == "__main__":
    print(build_next_release())
