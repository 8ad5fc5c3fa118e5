//! Table definitions: the schema, configuration and features of a manifest.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use arrow::{
    array::RecordBatch,
    datatypes::{Field as ArrowField, Schema as ArrowSchema, SchemaRef},
};
use lance_core::datatypes::{LANCE_UNENFORCED_PRIMARY_KEY, Schema};
use lance_file::{
    format::pb::Field,
    version::{ConcreteFileVersion, stable_file_version},
};
use lance_table::{
    feature_flags::FLAG_STABLE_ROW_IDS,
    format::{DataStorageFormat, Manifest, pb},
};
use pennon_core::{Result, TableDefinition, ensure, error};
use pennon_rows::{MAX_FIELD_COUNT, MAX_TYPE_DEPTH, PartialBatch};
use prost::{Message, encoding};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    encode::{FileLayout, check_compression},
    error::Context,
    field_tree::{compute_layout_hash, compute_legacy_layout_hash},
    flags::{FLAG_EXPORTED, FRAGMENT_FLAGS, INDEX_READER_FLAG, check_feature_flags},
    manifest::build_writer_version,
    reused_row_ids::get_reused_row_id_end,
    stored_types::{convert_from_stored_types, convert_stored_field, encode_json_columns},
};

// Field numbers of Lance's `Manifest` and `Field` messages.
pub(crate) const MANIFEST_FIELDS_TAG: u32 = 1;
pub(crate) const MANIFEST_SCHEMA_METADATA_TAG: u32 = 5;
const MANIFEST_CONFIG_TAG: u32 = 16;
const MANIFEST_TABLE_METADATA_TAG: u32 = 19;
const FIELD_METADATA_TAG: u32 = 10;

/// The definition of a new table, with stable row ids. Without `primary_key`, a key that the
/// schema's field metadata declares is used. The key column becomes non-nullable.
pub fn build_definition(
    schema: &ArrowSchema,
    primary_key: Option<&str>,
) -> Result<TableDefinition> {
    ensure!(!schema.fields().is_empty(), InvalidInput, "a table needs at least one column");
    let schema = pennon_rows::build_table_schema(schema)?;
    let mut fields: Vec<_> = schema.fields().iter().map(|field| field.as_ref().clone()).collect();
    if let Some(field) = fields.iter().find(|field| lance_core::is_system_column(field.name())) {
        return Err(error!(InvalidInput, "the column name {:?} is reserved", field.name()));
    }
    if let Some(name) = primary_key {
        let field = fields.iter_mut().find(|field| field.name() == name).ok_or_else(|| {
            error!(ColumnNotFound, "the primary key column {name:?} is not in the schema")
        })?;
        field.set_nullable(false);
        field.metadata_mut().insert(LANCE_UNENFORCED_PRIMARY_KEY.into(), "true".into());
    }
    let schema = ArrowSchema::new_with_metadata(fields, schema.metadata().clone());
    let mut manifest = Manifest::new(
        Schema::try_from(&schema).or_invalid("Lance cannot store the schema")?,
        Arc::default(),
        DataStorageFormat::new(stable_file_version()),
        HashMap::new(),
    );
    manifest.schema.fields_pre_order().try_for_each(check_compression)?;
    manifest.reader_feature_flags = FLAG_STABLE_ROW_IDS;
    manifest.writer_feature_flags = FLAG_STABLE_ROW_IDS;
    let definition = extract_definition(&pb::Manifest::from(&manifest))?;
    // Lance checks some types only when it builds their encoders.
    crate::FileEncoder::new(&TableSchema::new(&definition)?)?;
    Ok(definition)
}

/// Checks that Pennon supports the table, and keeps the parts of `manifest` that define it.
pub(crate) fn extract_definition(manifest: &pb::Manifest) -> Result<TableDefinition> {
    check_feature_flags(manifest)?;
    ensure!(manifest.branch.is_none(), Unsupported, "Lance branches are not supported");
    check_field_messages(&manifest.fields)?;
    // An old manifest names no storage format. Lance infers it from the data files.
    let parsed_manifest = Manifest::try_from(pb::Manifest {
        fields: manifest.fields.clone(),
        schema_metadata: manifest.schema_metadata.clone(),
        data_format: manifest.data_format.clone(),
        writer_feature_flags: manifest.writer_feature_flags,
        fragments: manifest.fragments.iter().take(1).cloned().collect(),
        ..Default::default()
    })
    .or_invalid("cannot parse the manifest")?;
    let file_version = parsed_manifest.data_storage_format.lance_file_format();
    check_schema(&parsed_manifest.schema, file_version)?;

    let data_format = Some(pb::manifest::DataStorageFormat {
        file_format: parsed_manifest.data_storage_format.file_format.clone(),
        version: file_version.to_manifest_string().into(),
    });
    let mut encoded = pb::Manifest { data_format, ..Default::default() }.encode_to_vec();
    append_schema(manifest, MANIFEST_FIELDS_TAG, MANIFEST_SCHEMA_METADATA_TAG, &mut encoded);
    let schema_hash = xxh3_64(&encoded);
    append_sorted_map(MANIFEST_CONFIG_TAG, &manifest.config, &mut encoded);
    append_sorted_map(MANIFEST_TABLE_METADATA_TAG, &manifest.table_metadata, &mut encoded);
    let scalars = pb::Manifest {
        reader_feature_flags: manifest.reader_feature_flags & !(FRAGMENT_FLAGS | INDEX_READER_FLAG),
        writer_feature_flags: manifest.writer_feature_flags & !(FRAGMENT_FLAGS | FLAG_EXPORTED),
        max_allocated_field_id: manifest.max_allocated_field_id,
        ..Default::default()
    };
    encoded.extend(scalars.encode_to_vec());
    Ok(TableDefinition {
        lance_manifest: encoded.into(),
        schema_hash,
        primary_key: find_primary_key(&parsed_manifest.schema)?,
        has_stable_row_ids: manifest.reader_feature_flags & FLAG_STABLE_ROW_IDS != 0,
        dropped_fields: Default::default(),
        former_field_names: Vec::new(),
        reused_row_id_end: get_reused_row_id_end(manifest),
    })
}

/// Makes the column `name` the primary key, unless it is already. It becomes non-nullable.
pub(crate) fn declare_primary_key(manifest: &mut pb::Manifest, name: &str) -> Result<()> {
    if let Some(key) = extract_definition(manifest)?.primary_key {
        ensure!(key == name, InvalidInput, "the table's primary key is {key:?}, not {name:?}");
        return Ok(());
    }
    let field = manifest.fields.iter_mut().find(|field| field.parent_id < 0 && field.name == name);
    let field = field.ok_or_else(|| {
        error!(ColumnNotFound, "the primary key column {name:?} is not in the schema")
    })?;
    (field.nullable, field.unenforced_primary_key) = (false, true);
    field.metadata.insert(LANCE_UNENFORCED_PRIMARY_KEY.into(), b"true".into());
    Ok(())
}

/// Bounds the size and depth of a schema before Lance's recursive code builds its tree.
fn check_field_messages(fields: &[Field]) -> Result<()> {
    ensure!(
        fields.len() <= MAX_FIELD_COUNT,
        LimitExceeded,
        "the schema has more than {MAX_FIELD_COUNT} fields"
    );
    let mut depths_by_id = HashMap::new();
    for field in fields {
        // The type of a fixed-size list of scalars names its elements, which have no field.
        let list_depth = field.logical_type.matches("fixed_size_list:").count().saturating_sub(1);
        let depth = depths_by_id.get(&field.parent_id).unwrap_or(&0) + 1 + list_depth;
        ensure!(
            depth <= MAX_TYPE_DEPTH,
            InvalidInput,
            "field {:?} is nested more than {MAX_TYPE_DEPTH} levels deep",
            field.name
        );
        let is_new_id = depths_by_id.insert(field.id, depth).is_none();
        ensure!(is_new_id, InvalidInput, "the field id {} is repeated", field.id);
    }
    Ok(())
}

fn check_schema(schema: &Schema, file_version: ConcreteFileVersion) -> Result<()> {
    for field in schema.fields_pre_order() {
        let name = &field.name;
        ensure!(!field.is_blob(), Unsupported, "the blob column {name:?} is not supported");
        // The legacy format keeps dictionary values in the manifest file.
        ensure!(
            file_version != ConcreteFileVersion::V1
                || !field.logical_type.to_string().starts_with("dict:"),
            Unsupported,
            "the dictionary column {name:?} is not supported in the legacy Lance file format"
        );
    }
    // Lance panics when it converts an unknown logical type.
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| ArrowSchema::from(schema)))
        .map_err(|_| error!(Unsupported, "the schema has a data type that Pennon does not know"))?;
    schema.validate().or_invalid("the schema is not valid")
}

fn find_primary_key(schema: &Schema) -> Result<Option<String>> {
    let key_fields = schema.unenforced_primary_key();
    let Some(field) = key_fields.first() else { return Ok(None) };
    let names: Vec<_> = key_fields.iter().map(|field| &field.name).collect();
    ensure!(
        key_fields.len() == 1 && field.parent_id < 0,
        Unsupported,
        "the primary key must be one top-level column, but the schema declares {names:?}"
    );
    ensure!(
        pennon_rows::is_key_type(&field.data_type()),
        InvalidInput,
        "the primary key column {:?} has type {}, not an integer, date, timestamp, string or binary type",
        field.name,
        field.data_type()
    );
    Ok(Some(field.name.clone()))
}

/// Appends the fields and the schema metadata of `manifest`, in a deterministic order.
pub(crate) fn append_schema(
    manifest: &pb::Manifest,
    fields_tag: u32,
    metadata_tag: u32,
    output: &mut Vec<u8>,
) {
    for field in &manifest.fields {
        let mut encoded = Field { metadata: HashMap::new(), ..field.clone() }.encode_to_vec();
        append_sorted_map(FIELD_METADATA_TAG, &field.metadata, &mut encoded);
        encoding::bytes::encode(fields_tag, &encoded, output);
    }
    append_sorted_map(metadata_tag, &manifest.schema_metadata, output);
}

/// prost encodes a `HashMap` in iteration order, which differs between processes.
pub(crate) fn append_sorted_map<'a>(
    tag: u32,
    map: impl IntoIterator<Item = (&'a String, impl AsRef<[u8]>)>,
    output: &mut Vec<u8>,
) {
    let entries: BTreeMap<String, Vec<u8>> =
        map.into_iter().map(|(key, value)| (key.clone(), value.as_ref().to_vec())).collect();
    encoding::btree_map::encode(
        encoding::string::encode,
        encoding::string::encoded_len,
        encoding::bytes::encode,
        encoding::bytes::encoded_len,
        tag,
        &entries,
        output,
    );
}

pub(crate) fn decode_definition(definition: &TableDefinition) -> Result<pb::Manifest> {
    pb::Manifest::decode(definition.lance_manifest.clone())
        .or_internal("cannot decode the table definition")
}

/// Whether the schemas of `left` and `right` are equal, apart from schema and field metadata.
pub fn has_same_fields(left: &TableDefinition, right: &TableDefinition) -> Result<bool> {
    let list_fields = |definition| {
        let mut fields = decode_definition(definition)?.fields;
        fields.iter_mut().for_each(|field| field.metadata.clear());
        Result::Ok(fields)
    };
    Ok(left.schema_hash == right.schema_hash || list_fields(left)? == list_fields(right)?)
}

pub(crate) fn has_legacy_format(data_format: Option<&pb::manifest::DataStorageFormat>) -> bool {
    data_format.is_some_and(|it| it.version == ConcreteFileVersion::V1.to_manifest_string())
}

/// A parsed [`TableDefinition`]. It depends only on what `schema_hash` covers.
#[derive(Clone, Debug)]
pub struct TableSchema {
    /// For the Lance reader. Has no fragments and no feature flags, some columns are renamed, and
    /// the fields are nullable.
    pub(crate) manifest: Arc<Manifest>,
    pub(crate) file_layout: Arc<FileLayout>,
    arrow_schema: SchemaRef,
    primary_key_index: Option<usize>,
    layout_hash: u64,
}

impl TableSchema {
    pub fn new(definition: &TableDefinition) -> Result<Self> {
        let pb::Manifest { fields, schema_metadata, data_format, .. } =
            decode_definition(definition)?;
        let is_legacy = has_legacy_format(data_format.as_ref());
        let layout_hash = match is_legacy {
            true => compute_legacy_layout_hash(&fields),
            false => compute_layout_hash(&fields),
        };
        let mut manifest = Manifest::try_from(pb::Manifest {
            fields,
            schema_metadata,
            data_format,
            // Lance trusts recorded row counts only in a manifest that names its writer.
            writer_version: Some(build_writer_version()),
            ..Default::default()
        })
        .or_internal("cannot parse the table definition")?;
        let stored_schema = ArrowSchema::from(&manifest.schema);
        let mut fields: Vec<_> = stored_schema.fields().iter().map(convert_stored_field).collect();
        let primary_key = definition.primary_key.as_deref();
        let primary_key_index = primary_key.and_then(|name| stored_schema.index_of(name).ok());
        if let Some(index) = primary_key_index {
            // Lance has several ways to declare the key. Clients look for this one.
            let metadata = Arc::make_mut(&mut fields[index]).metadata_mut();
            metadata.insert(LANCE_UNENFORCED_PRIMARY_KEY.into(), "true".into());
        }
        let arrow_schema = ArrowSchema::new_with_metadata(fields, stored_schema.metadata);
        let file_layout = Arc::new(FileLayout::new(&manifest));
        // Lance's reader parses a name as a path, and returns nulls if that finds no column. Files
        // are matched by field id.
        for field in &mut manifest.schema.fields {
            if field.name.is_empty() || field.name.contains('`') {
                field.name = format!("pennon column {}", field.id);
            }
        }
        // In the legacy format, the empty strings of a nullable field are read as nulls.
        if !is_legacy {
            manifest.schema.fields.iter_mut().for_each(allow_nulls);
        }
        Ok(Self {
            primary_key_index,
            layout_hash,
            arrow_schema: Arc::new(arrow_schema),
            file_layout,
            manifest: Arc::new(manifest),
        })
    }

    /// The schema of the batches that this crate takes and returns.
    pub fn get_arrow_schema(&self) -> &SchemaRef {
        &self.arrow_schema
    }

    /// Schemas with the same hash decode the same files to the same rows. Names do not change it.
    pub fn get_layout_hash(&self) -> u64 {
        self.layout_hash
    }

    /// The `lance_metadata` of a file with exactly the fields of this schema.
    pub fn get_file_metadata(&self) -> &bytes::Bytes {
        &self.file_layout.lance_metadata
    }

    /// The index of the primary key among the top-level columns.
    pub fn get_primary_key_index(&self) -> Option<usize> {
        self.primary_key_index
    }

    pub fn get_primary_key_field(&self) -> Option<&ArrowField> {
        self.primary_key_index.map(|index| self.arrow_schema.field(index))
    }

    /// Converts a user's batch to the table's schema with [`pennon_rows::conform_batch`], and to
    /// the values that a read of its file returns: Lance normalizes JSON text.
    pub fn conform_batch(&self, batch: &RecordBatch) -> Result<RecordBatch> {
        match pennon_rows::relabel_batch(batch, &self.arrow_schema) {
            Some(batch) => Ok(batch),
            None => self.conform_partial_batch(batch)?.fill_with_nulls(),
        }
    }

    /// As [`Self::conform_batch`], for rows whose omitted values the caller fills in.
    pub fn conform_partial_batch(&self, batch: &RecordBatch) -> Result<PartialBatch> {
        PartialBatch::new(batch, &self.arrow_schema)?
            .try_map_batch(|batch| convert_from_stored_types(encode_json_columns(&batch)?))
    }
}

/// A deleted row or a replaced value may be null in a field that is no longer nullable.
fn allow_nulls(field: &mut lance_core::datatypes::Field) {
    field.nullable = true;
    match &mut field.children[..] {
        // Arrow forbids nullable entries and keys.
        [entries] if field.logical_type.is_map() => {
            entries.children.iter_mut().skip(1).for_each(allow_nulls)
        }
        children => children.iter_mut().for_each(allow_nulls),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deep_schema_in_a_manifest_is_refused_without_recursion() {
        let build_field = |id, logical_type| Field {
            id,
            parent_id: id - 1,
            name: "a".into(),
            logical_type,
            ..Default::default()
        };
        let structs = (0..16_000).map(|id| build_field(id, "struct".into())).collect();
        let list_type = format!("{}int8{}", "fixed_size_list:".repeat(50_000), ":1".repeat(50_000));
        for fields in [structs, vec![build_field(0, list_type)]] {
            let error = extract_definition(&pb::Manifest { fields, ..Default::default() });
            assert!(error.unwrap_err().message.contains("nested more than 32 levels"));
        }
    }
}
