//! Reads a node's configuration from a TOML file, the environment and flags.
//!
//! The flags are derived from the configuration's default value, so every key has one: the key
//! `store.endpoint` is `--store-endpoint` and `PENNON_STORE_ENDPOINT`. A flag overrides the
//! environment, which overrides the file.
//!
//! An error names the key or the line, and never the value: any value may be a misplaced secret.

use std::{
    fs,
    io::{Write, stdout},
    marker::PhantomData,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use bytesize::ByteSize;
use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches, value_parser};
use pennon_transport::{TlsConfig, redact_url};
use serde::Serialize;
use serde_json::{Map, Value, json};

use super::{ProcessConfig, Role};

const SECRET_KEYS: [&str; 7] = [
    "cluster_secret",
    "secondary_cluster_secret",
    "file_name_secret",
    "root_api_key",
    "secondary_root_api_key",
    "secret_access_key",
    "metrics_token",
];

pub struct NodeArguments<R> {
    matches: ArgMatches,
    pub(super) prints_config: bool,
    role: PhantomData<R>,
}

/// A key, with dots between its sections, and its default value.
struct Setting {
    key: String,
    default: Value,
}

impl<R: Role> Args for NodeArguments<R> {
    fn augment_args(command: Command) -> Command {
        let config = Arg::new("config").long("config").env("PENNON_CONFIG").value_name("FILE");
        let print_config = Arg::new("print_config").long("print-config").action(ArgAction::SetTrue);
        command
            .arg(
                config
                    .value_parser(value_parser!(PathBuf))
                    .help("A TOML file with any of the keys below"),
            )
            .arg(
                print_config.help("Prints the resulting configuration, without secrets, and exits"),
            )
            .args(list_settings::<R>().iter().map(Setting::build_flag))
            .after_help("docs/configuration.md describes each key.")
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl<R> FromArgMatches for NodeArguments<R> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self {
            matches: matches.clone(),
            prints_config: matches.get_flag("print_config"),
            role: PhantomData,
        })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|arguments| *self = arguments)
    }
}

impl<R: Role> NodeArguments<R> {
    pub(super) fn load_config(&self) -> Result<(ProcessConfig, R)> {
        let mut values = json!({});
        if let Some(path) = self.matches.get_one::<PathBuf>("config") {
            values = read_file(path).context("cannot read the file that --config names")?;
        }
        for setting in list_settings::<R>() {
            let flag = self.matches.get_one::<String>(&setting.key);
            setting
                .apply_text(&mut values, flag)
                .with_context(|| format!("invalid {}", setting.key))?;
        }
        let process_keys = convert_to_map(&ProcessConfig::default());
        let (process, role): (Map<_, _>, Map<_, _>) = convert_to_map(&values)
            .into_iter()
            .partition(|(key, _)| process_keys.contains_key(key));
        Ok((deserialize_config(process)?, deserialize_config(role)?))
    }
}

fn read_file(path: &Path) -> Result<Value> {
    let text = fs::read_to_string(path)?;
    toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = text.bytes().take(offset).filter(|byte| *byte == b'\n').count() + 1;
        anyhow!("line {line_number}: {}", remove_value(error.message()))
    })
}

fn deserialize_config<T: serde::de::DeserializeOwned>(values: Map<String, Value>) -> Result<T> {
    serde_path_to_error::deserialize(Value::Object(values)).map_err(|error| {
        anyhow!("invalid {}: {}", error.path(), remove_value(&error.inner().to_string()))
    })
}

/// serde quotes the value in these three messages, before what it expected.
fn remove_value(message: &str) -> &str {
    let quotes_value = ["invalid type", "invalid value", "unknown variant"]
        .iter()
        .any(|prefix| message.starts_with(prefix));
    match quotes_value {
        true => message.rfind("expected").map_or("invalid value", |index| &message[index..]),
        false => message,
    }
}

pub(super) fn print_config(process: &ProcessConfig, config: &impl Role) -> Result<()> {
    fn hide_secrets(table: &mut toml::Table) {
        table.retain(|key, _| !SECRET_KEYS.contains(&key));
        for (key, value) in table.iter_mut() {
            match value {
                toml::Value::Table(section) => hide_secrets(section),
                toml::Value::String(text) if key.ends_with("_file") && !is_file_name(text) => {
                    *text = "<hidden>".into()
                }
                toml::Value::String(text)
                    if text.contains("://")
                        || key == "endpoint" && !text.is_empty()
                        || key.ends_with("_url") =>
                {
                    *text = redact_url(text)
                }
                _ => {}
            }
        }
    }
    let mut table = toml::Table::try_from(config)?;
    table.extend(toml::Table::try_from(process)?);
    hide_secrets(&mut table);
    Ok(write!(stdout(), "{table}")?)
}

/// The contents of a key file, as PEM or in base64, have no dot.
fn is_file_name(text: &str) -> bool {
    Path::new(text).exists() || text.contains('.') && !text.contains("-----")
}

fn convert_to_map(value: &impl Serialize) -> Map<String, Value> {
    serde_json::from_value(json!(value)).expect("a configuration is a struct")
}

fn list_settings<R: Role>() -> Vec<Setting> {
    let mut defaults = convert_to_map(&R::default());
    defaults.extend(convert_to_map(&ProcessConfig::default()));
    if let Some(tls) = defaults.get_mut("tls") {
        *tls = json!(TlsConfig::default());
    }
    let list_section = |(key, default)| match default {
        Value::Object(section) => section
            .into_iter()
            .map(|(name, default)| Setting { key: format!("{key}.{name}"), default })
            .collect(),
        default => vec![Setting { key, default }],
    };
    defaults.into_iter().flat_map(list_section).collect()
}

impl Setting {
    fn build_flag(&self) -> Arg {
        let name = self.key.replace('.', "_");
        let flag = Arg::new(&self.key)
            .long(name.replace('_', "-"))
            .env(format!("PENNON_{}", name.to_uppercase()))
            .hide_env_values(true)
            .allow_hyphen_values(SECRET_KEYS.iter().any(|key| self.key.ends_with(key)))
            .value_name("VALUE");
        match &self.default {
            Value::Bool(default) => flag
                .num_args(0..=1)
                .default_missing_value("true")
                .help(format!("[default: {default}]")),
            _ if self.key == "peers" => flag.value_name("ID=HOST:PORT,..."),
            Value::Array(items) if items.is_empty() => flag.value_name("VALUE,..."),
            Value::Null => flag,
            default if default == "" => flag,
            default => flag.help(format!("[default: {default}]")),
        }
    }

    /// Sets the key from `flag`, or converts a string in the file, such as a size with a unit.
    fn apply_text(&self, values: &mut Value, flag: Option<&String>) -> Result<()> {
        let pointer = format!("/{}", self.key.replace('.', "/"));
        let file_text = || values.pointer(&pointer)?.as_str();
        let Some(text) = flag.map(String::as_str).or_else(file_text) else { return Ok(()) };
        let value = self.parse_value(text, &self.default)?;
        let mut slot = values;
        for name in self.key.split('.') {
            let section = slot.as_object_mut().context("its section is not a table")?;
            slot = section.entry(name).or_insert_with(|| json!({}));
        }
        *slot = value;
        Ok(())
    }

    fn parse_value(&self, text: &str, default: &Value) -> Result<Value> {
        Ok(match default {
            Value::Number(_) if self.key.ends_with("_bytes") => {
                let size = text.parse::<ByteSize>().ok();
                json!(size.context("expected a size such as 1024 or \"2 GiB\"")?.as_u64())
            }
            Value::Number(_) => Value::Number(text.parse().context("expected a number")?),
            // An optional number has no default that would give its type.
            Value::Null if self.key.ends_with("_threads") => self.parse_value(text, &json!(0))?,
            Value::Bool(_) => Value::Bool(text.parse()?),
            Value::Array(items) => {
                let parse_item = |item: &str| {
                    self.parse_value(item.trim(), items.first().unwrap_or(&Value::Null))
                };
                text.split(',').map(parse_item).collect::<Result<_>>()?
            }
            _ if self.key == "peers" => {
                let (id, address) = text.split_once('=').context("expected ID=HOST:PORT")?;
                json!({"id": id.parse::<u64>()?, "address": address})
            }
            _ => json!(text),
        })
    }
}
