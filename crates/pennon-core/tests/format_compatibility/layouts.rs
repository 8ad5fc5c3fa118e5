//! Describes the encoded types of Rust source files.

use std::{collections::BTreeMap, fs, path::Path};

use quote::ToTokens;
use syn::{Attribute, Field, Fields, GenericArgument, Item, PathArguments, Type};

/// The fields or variants of each type and struct variant, in order.
pub type Layouts = BTreeMap<String, Vec<String>>;

/// The crates whose values pass between processes or releases.
const CRATE_SUFFIXES: [&str; 9] =
    ["cache", "catalog", "core", "index", "lance", "proto", "raft", "server", "transport"];

pub fn collect_layouts(crates_directory: &Path) -> Layouts {
    let mut layouts = Layouts::new();
    for crate_name in CRATE_SUFFIXES.map(|suffix| format!("pennon-{suffix}")) {
        let mut paths = vec![crates_directory.join(&crate_name).join("src")];
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            } else if !path.ends_with("config.rs") {
                let source = fs::read_to_string(path).unwrap();
                for (name, members) in parse_layouts(&crate_name, &source) {
                    let other_members = layouts.insert(name.clone(), members);
                    assert!(other_members.is_none(), "two encoded types are named {name}");
                }
            }
        }
    }
    layouts
}

pub fn parse_layouts(crate_name: &str, source: &str) -> Layouts {
    let mut layouts = Layouts::new();
    for item in syn::parse_file(source).unwrap().items {
        match item {
            Item::Struct(item) if is_encoded(&item.attrs) => {
                layouts
                    .insert(format!("{crate_name}::{}", item.ident), describe_fields(&item.fields));
            }
            Item::Enum(item) if is_encoded(&item.attrs) => {
                let (type_name, mut members) =
                    (format!("{crate_name}::{}", item.ident), Vec::new());
                for variant in item.variants {
                    let (name, fields) = (variant.ident, describe_fields(&variant.fields));
                    if let Fields::Named(_) = variant.fields {
                        members.push(format!("variant {name} {{..}}"));
                        layouts.insert(format!("{type_name}::{name}"), fields);
                    } else {
                        members.push(format!("variant {name}({})", fields.join(", ")));
                    }
                }
                layouts.insert(type_name, members);
            }
            _ => {}
        }
    }
    layouts
}

fn is_encoded(attributes: &[Attribute]) -> bool {
    let words = list_words(attributes, "derive");
    ["Serialize", "Deserialize"].iter().all(|name| words.iter().any(|word| word == name))
}

/// The identifiers in the attributes that are named `name`.
fn list_words(attributes: &[Attribute], name: &str) -> Vec<String> {
    let attributes = attributes.iter().filter(|attribute| attribute.path().is_ident(name));
    let text: String = attributes.map(|it| it.to_token_stream().to_string()).collect();
    let words = text.split(|it: char| !it.is_alphanumeric() && it != '_');
    words.filter(|word| !word.is_empty()).map(String::from).collect()
}

fn describe_fields(fields: &Fields) -> Vec<String> {
    let describe_field = |field: &Field| {
        let words = list_words(&field.attrs, "serde");
        let has_word = |word: &str| words.iter().any(|it| it == word);
        let name = field.ident.as_ref().map(|name| format!("{name}: "));
        let default = if has_word("default") && name.is_some() { "default " } else { "" };
        let module = words.last().filter(|_| has_word("with")).map(|module| format!("{module} "));
        let (name, module) = (name.unwrap_or_default(), module.unwrap_or_default());
        (!has_word("skip")).then(|| format!("{default}{name}{module}{}", describe_type(&field.ty)))
    };
    fields.iter().filter_map(describe_field).collect()
}

/// Omits module paths and pointers, which do not change the encoding.
fn describe_type(field_type: &Type) -> String {
    match field_type {
        Type::Path(path) => {
            let segment = path.path.segments.last().unwrap();
            let PathArguments::AngleBracketed(arguments) = &segment.arguments else {
                return segment.ident.to_string();
            };
            let describe_argument = |argument: &GenericArgument| match argument {
                GenericArgument::Type(argument) => describe_type(argument),
                _ => argument.to_token_stream().to_string(),
            };
            let arguments = Vec::from_iter(arguments.args.iter().map(describe_argument)).join(", ");
            match segment.ident.to_string().as_str() {
                "Arc" | "Box" => arguments,
                name => format!("{name}<{arguments}>"),
            }
        }
        Type::Tuple(tuple) => {
            format!("({})", Vec::from_iter(tuple.elems.iter().map(describe_type)).join(", "))
        }
        Type::Slice(slice) => format!("Vec<{}>", describe_type(&slice.elem)),
        _ => field_type.to_token_stream().to_string(),
    }
}
