//! The commit that adds null columns to a table.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, new_null_array},
    datatypes::Schema,
};
use lance_table::format::pb::{
    self,
    transaction::{Operation, Project},
};
use pennon_core::{
    Change, Intent, Result, TableDefinition, TableState, TransactionId, ensure, error,
};
use prost::Message;

use crate::{
    FileEncoder, TableSchema,
    definition::{build_definition, decode_definition, extract_definition},
    encode::encode_file,
    error::Context,
    fence::encode_transaction,
    translate::collect_field_ids,
};

/// Fails if the encoding options of one of `columns` fail for a null, which every writer that omits
/// the column stores. Lance checks them only when it encodes rows.
pub async fn check_null_encoding(
    table_definition: &TableDefinition,
    columns: &Schema,
) -> Result<()> {
    let schema = TableSchema::new(&extract_definition(&pb::Manifest {
        data_format: decode_definition(table_definition)?.data_format,
        ..decode_definition(&build_definition(columns, None)?)?
    })?)?;
    let Some(plain_schema) = schema.remove_encoding_options() else { return Ok(()) };
    let fields = schema.get_arrow_schema().fields().iter();
    let nulls = fields.map(|field| new_null_array(field.data_type(), 1)).collect();
    let rows = [RecordBatch::try_new(schema.get_arrow_schema().clone(), nulls)
        .or_invalid("cannot build a row of nulls")?];
    match encode_file(&schema, &rows).await {
        Err(cause) if encode_file(&plain_schema, &rows).await.is_ok() => Err(error!(
            InvalidInput,
            "the table's file format cannot store a null with the lance-encoding metadata of the new columns: {cause}"
        )),
        _ => Ok(()),
    }
}

pub fn build_new_columns_commit(
    parent: &TableState,
    columns: &Schema,
    transaction_id: TransactionId,
) -> Result<Intent> {
    let mut manifest = decode_definition(&parent.definition)?;
    ensure!(!columns.fields().is_empty(), InvalidInput, "the schema of the new columns is empty");
    for column in columns.fields() {
        let name = column.name();
        ensure!(
            !manifest.fields.iter().any(|field| field.parent_id < 0 && field.name == *name),
            InvalidInput,
            "the table already has a column {name:?}"
        );
        ensure!(
            column.is_nullable(),
            InvalidInput,
            "the new column {name:?} must be nullable, because the existing rows have no value for it"
        );
    }
    // A new field must not get the values that a file still holds for a dropped one.
    let dropped_fields = pb::Manifest::decode(parent.definition.dropped_fields.clone())
        .or_internal("cannot decode the dropped fields")?
        .fields;
    let used_ids = (manifest.fields.iter().chain(&dropped_fields).map(|field| field.id))
        .chain(collect_field_ids(parent.fragments.values())?)
        .chain(manifest.max_allocated_field_id);
    let first_id = used_ids.max().unwrap_or(-1).saturating_add(1);
    for mut field in decode_definition(&build_definition(columns, None)?)?.fields {
        field.id = field.id.saturating_add(first_id);
        if field.parent_id >= 0 {
            field.parent_id = field.parent_id.saturating_add(first_id);
        }
        manifest
            .max_allocated_field_id
            .iter_mut()
            .for_each(|max_id| *max_id = field.id.max(*max_id));
        manifest.fields.push(field);
    }
    let TableDefinition { lance_manifest, schema_hash, .. } = extract_definition(&manifest)?;
    let definition = TableDefinition {
        lance_manifest,
        schema_hash,
        ..TableDefinition::clone(&parent.definition)
    };
    let schema = TableSchema::new(&definition)?;
    pennon_rows::check_null_row_size(schema.get_arrow_schema())?;
    FileEncoder::new(&schema)?;
    let change = Change {
        definition: Some(Arc::new(definition)),
        next_fragment_id: parent.next_fragment_id,
        next_row_id: parent.next_row_id,
        ..Change::default()
    };
    // Lance's appends and deletes land after a Project, but not after the Merge that it would commit.
    let operation =
        Operation::Project(Project { schema: manifest.fields, preserves_nullability: true });
    let transaction = encode_transaction(parent.version, transaction_id, operation);
    Ok(Intent::Lance { parent_version: parent.version, change, transaction, is_row_level: false })
}
