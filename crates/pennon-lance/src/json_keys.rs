//! Primary keys of the JSON type. Lance normalizes their text, so a lookup must do the same.

use std::sync::Arc;

use arrow::{
    array::{RecordBatch, StringArray},
    datatypes::Schema,
};
use lance_arrow::json::has_arrow_json_fields;
use pennon_core::{KeyList, Result, decode_bytes_key};
use pennon_rows::{check_keys, conform_batch, encode_keys};

use crate::{
    TableSchema,
    error::Context,
    stored_types::{convert_from_stored_types, encode_json_columns},
};

const BATCH_KEY_COUNT: usize = 1024;

impl TableSchema {
    /// The stored form of `keys`, if it differs from the given one.
    pub fn normalize_keys(&self, keys: &KeyList) -> Result<Option<KeyList>> {
        let Some(field) = self.get_primary_key_field().filter(|it| has_arrow_json_fields(it))
        else {
            return Ok(None);
        };
        check_keys(keys, field)?;
        let (schema, mut stored_keys) = (Schema::new(vec![field.clone()]), KeyList::default());
        let mut texts = keys.iter().map(|key| str::from_utf8(decode_bytes_key(key)?).ok());
        while texts.len() > 0 {
            let column = StringArray::from_iter(texts.by_ref().take(BATCH_KEY_COUNT));
            let batch = RecordBatch::try_from_iter([(field.name(), Arc::new(column) as _)]);
            let batch = conform_batch(&batch.or_internal("cannot collect the keys")?, &schema)?;
            let batch = convert_from_stored_types(encode_json_columns(&batch)?)?;
            stored_keys.append_keys(&encode_keys(batch.column(0))?);
        }
        Ok((stored_keys != *keys).then_some(stored_keys))
    }
}
