//! Refuses a change to an encoded type that another release could not read. See docs/formats.md.
//!
//! It reads the workspace's source, so it also covers private types. `released.json` holds their
//! layouts at the last release. `PENNON_RECORD_FORMATS=1` replaces that file.

mod layouts;

use std::{fs, path::Path};

use layouts::{Layouts, collect_layouts, parse_layouts};

/// Types that are encoded with postcard, in a packed field or in a format of their own.
const UNTAGGED_TYPES: &[&str] = &[
    "pennon-cache::RegionTable",
    "pennon-catalog::Marker",
    "pennon-cache::TableEntry",
    "pennon-core::DeletedRow",
    "pennon-core::RowAddress",
    "pennon-core::RunStart",
    "pennon-index::KeyDirectory",
    "pennon-raft::Checkpoint",
    "pennon-server::TruncatedListing",
    "pennon-server::Cursor",
    "pennon-server::GatewayCredentials",
    "pennon-server::HandleOrigin",
    "pennon-transport::Refusal",
    "pennon-transport::Welcome",
];

/// The tagged encoding cannot decode a type that contains one of these.
const UNSUPPORTED_TYPES: &[&str] =
    &["Duration", "SystemTime", "Range", "RangeInclusive", "u128", "i128"];

fn list_incompatibilities(released_layouts: &Layouts, layouts: &Layouts) -> Vec<String> {
    let mut messages = Vec::new();
    for (type_name, released_members) in released_layouts {
        // Removing a type that is still in use changes the members that have that type.
        let Some(members) = layouts.get(type_name) else { continue };
        let Some(added_members) = members.strip_prefix(released_members.as_slice()) else {
            messages
                .push(format!("{type_name} has changed from {released_members:?} to {members:?}"));
            continue;
        };
        for member in added_members {
            let is_tagged = !UNTAGGED_TYPES.contains(&type_name.as_str());
            if !(member.starts_with("variant ") || is_tagged && member.starts_with("default ")) {
                messages.push(format!("{type_name} cannot gain `{member}`"));
            }
        }
    }
    messages
}

fn list_unsupported_members(layouts: &Layouts) -> Vec<String> {
    let is_unsupported = |member: &&String| {
        let mut words = member.split(|it: char| !it.is_alphanumeric() && it != '_');
        !member.contains("packed ")
            && (words.any(|it| UNSUPPORTED_TYPES.contains(&it))
                || member.contains("Option<Option<"))
    };
    let tagged_layouts = layouts.iter().filter(|it| !UNTAGGED_TYPES.contains(&it.0.as_str()));
    tagged_layouts
        .flat_map(|(type_name, members)| {
            members.iter().filter(is_unsupported).map(move |it| format!("{type_name}: {it}"))
        })
        .collect()
}

#[test]
fn encoded_types_extend_those_of_the_last_release() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let path = crate_directory.join("tests/format_compatibility/released.json");
    let layouts = collect_layouts(crate_directory.parent().unwrap());
    if std::env::var_os("PENNON_RECORD_FORMATS").is_some() {
        fs::write(&path, serde_json::to_string_pretty(&layouts).unwrap() + "\n").unwrap();
    }
    let released_layouts = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();

    assert_eq!(list_incompatibilities(&released_layouts, &layouts), [""; 0]);
    assert_eq!(list_unsupported_members(&layouts), [""; 0], "these must be packed");
    assert!(UNTAGGED_TYPES.iter().all(|type_name| layouts.contains_key(*type_name)));
}

#[test]
fn only_a_last_variant_or_a_last_field_with_a_default_is_compatible() {
    let parse_item = |item: &str| {
        parse_layouts("pennon-core", &format!("#[derive(Serialize, Deserialize)] {item}"))
    };
    let (old_struct, old_enum) = ("struct S { a: u8, b: u8 }", "enum E { A(u8), B { a: u8 } }");
    for (old_item, new_item, is_compatible) in [
        (old_struct, "struct S { a: u8, b: u8, #[serde(default)] c: u8 }", true),
        (old_struct, "struct S { a: Arc<u8>, #[serde(skip)] c: u8, b: core::u8 }", true),
        (old_struct, "struct S { a: u8, b: u8, c: u8 }", false),
        (old_struct, "struct S { a: u8, #[serde(default)] c: u8, b: u8 }", false),
        (old_struct, "struct S { b: u8, a: u8 }", false),
        (old_struct, "struct S { a: u8 }", false),
        (old_struct, "struct S { a: u8, b: String }", false),
        (old_struct, r#"struct S { a: u8, #[serde(with = "packed")] b: u8 }"#, false),
        ("struct T(u8);", "struct T(u8, #[serde(default)] u8);", false),
        ("struct RunStart { a: u8 }", "struct RunStart { a: u8, #[serde(default)] b: u8 }", false),
        (old_enum, "enum E { A(u8), B { a: u8, #[serde(default)] b: u8 }, C }", true),
        (old_enum, "enum E { A(u8), B { a: u8, b: u8 } }", false),
        (old_enum, "enum E { A(u8, u8), B { a: u8 } }", false),
        (old_enum, "enum E { C, A(u8), B { a: u8 } }", false),
    ] {
        let messages = list_incompatibilities(&parse_item(old_item), &parse_item(new_item));
        assert_eq!(messages.is_empty(), is_compatible, "{new_item}: {messages:?}");
    }
    assert_eq!(list_unsupported_members(&parse_item("enum E { A(Vec<Range<u8>>) }")).len(), 1);
}
