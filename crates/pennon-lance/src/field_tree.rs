//! A schema's `Field` messages as a tree, and the part of them that determines a row's bytes.

use std::collections::HashMap;

use lance_file::format::pb::Field;
use lance_table::format::pb;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::definition::{MANIFEST_FIELDS_TAG, MANIFEST_SCHEMA_METADATA_TAG, append_schema};

/// The `parent_id` of a column.
const ROOT_ID: i32 = -1;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct FieldTree {
    pub field: Field,
    pub children: Vec<FieldTree>,
}

impl FieldTree {
    /// The columns of `fields`, whose ids must be distinct. Siblings keep their order.
    pub fn build_columns(fields: impl IntoIterator<Item = Field>) -> Vec<Self> {
        let mut fields_by_parent = HashMap::<i32, Vec<Field>>::new();
        for field in fields {
            fields_by_parent.entry(field.parent_id).or_default().push(field);
        }
        Self::build_children(ROOT_ID, &mut fields_by_parent)
    }

    fn build_children(parent_id: i32, fields: &mut HashMap<i32, Vec<Field>>) -> Vec<Self> {
        let children = fields.remove(&parent_id).unwrap_or_default().into_iter();
        children
            .map(|field| Self { children: Self::build_children(field.id, fields), field })
            .collect()
    }

    pub fn contains_id(&self, is_match: &impl Fn(i32) -> bool) -> bool {
        is_match(self.field.id) || self.children.iter().any(|child| child.contains_id(is_match))
    }

    /// In the order of a manifest: each parent before its children.
    pub fn list_fields(trees: &[Self]) -> Vec<Field> {
        let list_tree = |tree: &Self| {
            std::iter::once(tree.field.clone()).chain(Self::list_fields(&tree.children))
        };
        trees.iter().flat_map(list_tree).collect()
    }
}

/// A hash of what the rows that are decoded with `fields` depend on: ids, order, nesting and types.
pub(crate) fn compute_layout_hash(fields: &[Field]) -> u64 {
    let fields = fields.iter().map(|field| Field { nullable: true, ..strip_field(field) });
    xxh3_64(&encode_fields(fields.collect()))
}

/// As [`compute_layout_hash`], for the legacy format, in which the empty strings of a nullable field
/// are nulls. The seed keeps it from matching a cached page that has the other hash.
pub(crate) fn compute_legacy_layout_hash(fields: &[Field]) -> u64 {
    xxh3_64_with_seed(&encode_fields(fields.iter().map(strip_field).collect()), 1)
}

/// A `Manifest` message with only `fields`, which is the same in every process.
pub(crate) fn encode_fields(fields: Vec<Field>) -> Vec<u8> {
    let (manifest, mut encoded) = (pb::Manifest { fields, ..Default::default() }, Vec::new());
    append_schema(&manifest, MANIFEST_FIELDS_TAG, MANIFEST_SCHEMA_METADATA_TAG, &mut encoded);
    encoded
}

/// Keeps only what Lance needs to decode the field.
pub(crate) fn strip_field(field: &Field) -> Field {
    let affects_decoding = |key: &str| {
        let key = key.to_ascii_lowercase();
        key.starts_with("arrow:extension:") || key.contains("packed") || key.contains("blob")
    };
    let mut metadata = field.metadata.clone();
    metadata.retain(|key, _| affects_decoding(key));
    Field {
        id: field.id,
        parent_id: field.parent_id,
        logical_type: field.logical_type.clone(),
        nullable: field.nullable,
        encoding: field.encoding,
        extension_name: field.extension_name.clone(),
        metadata,
        ..Default::default()
    }
}
