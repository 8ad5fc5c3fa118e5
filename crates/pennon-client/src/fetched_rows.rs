//! The answer to a fetch, as encoded rows or as Arrow.

use std::sync::{Arc, LazyLock};

use arrow::{
    array::{RecordBatch, UInt64Array},
    datatypes::{DataType, Field, FieldRef, Schema, SchemaRef},
};
use bytes::Bytes;
use pennon_core::{NodeId, Result, Version, error};
use pennon_proto::service::FetchReply;
use pennon_rows::{FlatBatch, RowCodec, read_ipc_stream};

static ROW_ID_FIELD: LazyLock<FieldRef> =
    LazyLock::new(|| Arc::new(Field::new("_rowid", DataType::UInt64, true)));

pub(crate) struct TableSchema {
    pub hash: u64,
    pub codec: RowCodec,
}

impl TableSchema {
    pub fn parse(hash: u64, ipc_stream: Bytes) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { hash, codec: RowCodec::new(read_ipc_stream(ipc_stream)?.0)? }))
    }
}

pub struct FetchedRows {
    /// The version, and each requested row in the encoding of `pennon_rows`, projected.
    pub reply: FetchReply,
    /// The node that answered. For a table with several shards, that of the first row.
    pub node_id: NodeId,
    pub(crate) schema: Arc<TableSchema>,
    pub(crate) columns: Option<Vec<String>>,
}

impl FetchedRows {
    /// Whether the fetch waited for a page that was in neither tier of the node's cache.
    pub fn is_miss(&self) -> bool {
        self.reply.is_miss
    }

    pub fn get_version(&self) -> Version {
        self.reply.header.version
    }

    /// The codec of the table's whole rows at this version, whatever the projection.
    pub fn get_table_codec(&self) -> &RowCodec {
        &self.schema.codec
    }

    /// The requested columns of the rows that exist, in request order.
    pub fn to_record_batch(&self) -> Result<RecordBatch> {
        let rows: Vec<&[u8]> = self.iter_encoded_rows().collect();
        self.use_projected_codec(|codec| codec.decode_rows(&rows))?
    }

    /// As [`Self::to_record_batch`], with `_rowid` as the last column.
    pub fn to_record_batch_with_row_ids(&self) -> Result<RecordBatch> {
        let (schema, mut columns, _) = self.to_record_batch()?.into_parts();
        columns.push(Arc::new(UInt64Array::from_iter_values(self.iter_row_ids())));
        RecordBatch::try_new(append_row_id_field(&schema), columns)
            .map_err(|cause| error!(Internal, "cannot add the _rowid column: {cause}"))
    }

    /// The buffers of one of those record batches, if [`RowCodec::decode_flat_rows`] takes the rows.
    pub fn to_flat_batch(&self, with_row_ids: bool) -> Option<(SchemaRef, FlatBatch)> {
        let decode_rows = |codec: &RowCodec| {
            let mut batch = codec.decode_flat_rows(self.iter_encoded_rows())?;
            if !with_row_ids {
                return Some((codec.get_schema().clone(), batch));
            }
            batch.push_integer_column(self.iter_row_ids());
            Some((append_row_id_field(codec.get_schema()), batch))
        };
        self.use_projected_codec(decode_rows).ok()?
    }

    fn use_projected_codec<T>(&self, use_codec: impl FnOnce(&RowCodec) -> T) -> Result<T> {
        Ok(match &self.columns {
            None => use_codec(&self.schema.codec),
            Some(columns) => use_codec(self.schema.codec.project(columns)?.get_codec()),
        })
    }

    fn iter_encoded_rows(&self) -> impl Iterator<Item = &[u8]> {
        self.reply.iter_rows().flatten().map(|(_, row)| row)
    }

    fn iter_row_ids(&self) -> impl Iterator<Item = u64> {
        self.reply.iter_rows().flatten().map(|(row_id, _)| row_id.0)
    }
}

fn append_row_id_field(schema: &Schema) -> SchemaRef {
    let mut fields = schema.fields().to_vec();
    fields.push(ROW_ID_FIELD.clone());
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}
