//! Configuration files, environment variables and flags.

use std::{fs, process::Command};

use toml::Table;

use crate::fixture::BINARY;

fn print_config(
    role: &str,
    file: &str,
    arguments: &[&str],
    variables: &[(&str, &str)],
) -> Result<Table, String> {
    let config_file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&config_file, file).unwrap();
    let mut command = Command::new(BINARY);
    command.args([role, "--print-config", "--config"]).arg(config_file.path()).args(arguments);
    let output = command.env_clear().envs(variables.iter().copied()).output().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8(output.stderr).unwrap());
    }
    Ok(toml::from_slice(&output.stdout).unwrap())
}

#[test]
fn flag_overrides_environment_which_overrides_file() {
    let file = "\u{feff}node_id = 1\r\nhistory_s = 1\r\nmemory_bytes = '2 GiB'\r\n[store]\r\nbucket = 'file'";
    let variables = [
        ("PENNON_NODE_ID", "2"),
        ("PENNON_RPC_THREADS", "5"),
        ("PENNON_STORE_BUCKET", "123"),
        ("PENNON_CLUSTER_SECRET", "hidden"),
    ];
    let arguments =
        ["--node-id", "3", "--catalog-addresses", "a:1, b:2", "--tls-ca-file", "ca.pem"];
    let config = print_config("cache", file, &arguments, &variables).unwrap();
    assert_eq!(config["node_id"], 3.into());
    assert_eq!(config["store"]["bucket"], "123".into());
    assert_eq!(config["rpc_threads"], 5.into());
    assert_eq!(config["history_s"], 1.into());
    assert_eq!(config["memory_bytes"], (2i64 << 30).into());
    assert_eq!(config["catalog_addresses"], vec!["a:1", "b:2"].into());
    assert_eq!(config["tls"]["ca_file"], "ca.pem".into());
    assert!(!config.to_string().contains("hidden"));

    let config =
        print_config("catalog", "", &["--peers", "1=a:1,2=b:2", "--create-cluster"], &[]).unwrap();
    assert_eq!(
        (&config["peers"][1]["address"], &config["create_cluster"]),
        (&"b:2".into(), &true.into())
    );
}

#[test]
fn invalid_configuration_is_refused_with_its_key() {
    for (file, expected_message) in [
        ("memory = 1", "unknown field `memory`"),
        ("[store]\nbuckets = 'a'", "store.buckets"),
        ("memory_bytes = -1", "memory_bytes"),
        ("memory_bytes = 'plenty'", "memory_bytes"),
        ("http_address = 'localhost'", "http_address"),
        ("log_format = 'xml'", "log_format"),
        ("node_id = 1\nnode_id = 2", "line 2"),
    ] {
        let message = print_config("cache", file, &[], &[]).unwrap_err();
        assert!(message.contains(expected_message), "{file:?} gave {message:?}");
    }
}

#[test]
fn deployment_files_are_valid_and_every_key_is_documented() {
    let read_file = |path: &str| {
        fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    };
    let documentation = read_file("docs/configuration.md");
    for role in ["catalog", "cache"] {
        for (key, value) in
            print_config(role, &read_file(&format!("deploy/{role}.toml")), &[], &[]).unwrap()
        {
            let names = value
                .as_table()
                .map(|section| section.keys().map(|name| format!("{key}.{name}")).collect());
            for name in names.unwrap_or(vec![key]) {
                assert!(
                    documentation.contains(&format!("`{name}`")),
                    "docs/configuration.md lacks {name}"
                );
            }
        }
    }
}

#[test]
fn error_names_the_line_or_the_key_and_prints_no_secret() {
    const SECRET: &str = "7304915826";
    for (file, arguments, expected_message) in [
        ("node_id = 1\ncluster_secret = a#", "", "line 2"),
        ("root_api_key = \u{201c}#\u{201d}", "", "line 1"),
        ("root_api_key = \"a\\q#\"", "", "line 1"),
        ("metrics_token = 'a'\nmetrics_token = '#'", "", "line 2"),
        ("cluster_secret = ###", "", "line 1"),
        ("cluster_secret = #", "", "cluster_secret: expected a string"),
        ("[store]\nsecret_access_key = ['#']", "", "store.secret_access_key"),
        ("store = '#'", "", "store"),
        ("tls = '#'", "", "tls"),
        ("log_format = '#'", "", "log_format"),
        ("memory_bytes = 'a#'", "", "memory_bytes"),
        ("", "--node-id a#", "node_id"),
        ("", "--cluster-secret two #", "unexpected argument"),
        ("", "--cluster-secrte=#", "--cluster-secrte"),
    ] {
        let (file, arguments) = (file.replace('#', SECRET), arguments.replace('#', SECRET));
        let arguments: Vec<_> = arguments.split_whitespace().collect();
        let message = print_config("cache", &file, &arguments, &[]).unwrap_err();
        assert!(message.contains(expected_message), "{file:?} gave {message:?}");
        assert!(!message.contains(SECRET), "{file:?} gave {message:?}");
    }
    let endpoint = format!("https://key:{SECRET}@host/");
    let arguments = ["--store-endpoint", &endpoint, "--cluster-secret", "-starts-with-a-hyphen"];
    let config = print_config("cache", "", &arguments, &[]).unwrap();
    assert_eq!(config["store"]["endpoint"], "https://host/".into());
    let config =
        print_config("cache", "", &["--store-endpoint", "key:secret@host:9"], &[]).unwrap();
    assert_eq!(config["store"]["endpoint"], "host:9".into());
}

#[test]
fn contents_in_place_of_a_file_name_are_never_printed() {
    const SECRET: &str = "MIGHAgEAMBMG/ByqGSM49";
    let pem = format!("-----BEGIN PRIVATE KEY-----\n{SECRET}\n-----END PRIVATE KEY-----");
    let node_arguments = "catalog --peers 1=127.0.0.1:1 --rpc-address 127.0.0.1:0 --cluster-secret a --data-dir a \
         --store-endpoint http://127.0.0.1:1 --store-access-key-id a --store-secret-access-key a \
         --metrics-address 127.0.0.1:0";
    for value in [&pem, SECRET] {
        for name in ["CONFIG", "TLS_PRIVATE_KEY_FILE", "TLS_CERTIFICATE_FILE", "TLS_CA_FILE"] {
            let flag = format!("--{}", name.to_lowercase().replace('_', "-"));
            for arguments in [&[][..], &["--print-config"], &[&flag, value]] {
                let mut command = Command::new(BINARY);
                command.args(node_arguments.split_whitespace()).args(arguments).env_clear();
                command.env("PENNON_TLS_CERTIFICATE_FILE", "absent.pem");
                let output = command.env(format!("PENNON_{name}"), value).output().unwrap();
                let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
                assert!(!text.is_empty() && !text.contains(SECRET), "{name} {arguments:?}: {text}");
            }
        }
    }
}
