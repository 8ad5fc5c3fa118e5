//! The fields and nulls that a file format cannot store. A file omits such a field if all its values
//! are null, because Lance reads a field that no file holds as null.

use std::ops::Range;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{DataType, Field as ArrowField},
};
use lance_arrow::{DataTypeExt, FieldExt};
use lance_core::{datatypes::Field, utils::parse::str_is_truthy};
use lance_encoding::constants::{PACKED_STRUCT_LEGACY_META_KEY, PACKED_STRUCT_META_KEY};
use lance_file::version::ConcreteFileVersion;
use pennon_core::{Fragment, Result, ensure};

use crate::{TableSchema, fragment::decode_file_message};

/// Refuses a field that Lance cannot read back. It writes most of them without an error.
pub(crate) fn check_storable_field(field: &Field, version: ConcreteFileVersion) -> Result<()> {
    if field.is_leaf() {
        return Ok(());
    }
    let name = &field.name;
    // Lance counts a packed field as one column, but its encoder packs only these.
    ensure!(
        !field.is_packed_struct()
            || field.logical_type.is_struct() && ArrowField::from(field).is_packed_struct(),
        InvalidInput,
        "Lance cannot read back the field {name:?}: its `lance-encoding:packed` metadata must be \"true\", and on a struct"
    );
    ensure!(
        !matches!(version, ConcreteFileVersion::V2_0 | ConcreteFileVersion::V2_1)
            || !matches!(field.data_type(), DataType::FixedSizeList(..) | DataType::Map(..)),
        InvalidInput,
        "Lance cannot read back the field {name:?}: a map or a fixed-size list of structs needs file format 2.2"
    );
    if version == ConcreteFileVersion::V2_0 && field.logical_type.is_struct() {
        check_packing_in_format_2_0(field)?;
    }
    field.children.iter().try_for_each(|child| check_storable_field(child, version))
}

fn check_packing_in_format_2_0(field: &Field) -> Result<()> {
    let Field { name, metadata, .. } = field;
    // The encoder prefers the legacy key, and ignores the value of the other.
    let is_packed_by_encoder = (metadata.get(PACKED_STRUCT_LEGACY_META_KEY))
        .map_or(metadata.contains_key(PACKED_STRUCT_META_KEY), |value| str_is_truthy(value));
    ensure!(
        is_packed_by_encoder == field.is_packed_struct(),
        InvalidInput,
        "Lance cannot read back the field {name:?}: in file format 2.0, its `packed` and `lance-encoding:packed` metadata must be \"true\" or absent"
    );
    let has_byte_width = |child: &Field| child.data_type().byte_width_opt().is_some();
    ensure!(
        !is_packed_by_encoder || field.children.iter().all(has_byte_width),
        InvalidInput,
        "Lance cannot read back the field {name:?}: in file format 2.0, a packed struct holds only fixed-width values, and no boolean or struct"
    );
    Ok(())
}

#[derive(Clone, Debug)]
pub(crate) struct OmittableField {
    /// The index of its column, and of each struct field down to it.
    path: Vec<usize>,
    id: i32,
}

/// The fields whose nulls a file cannot store, other than those inside lists.
pub(crate) fn list_omittable_fields(
    fields: &[Field],
    parent_path: &[usize],
    version: ConcreteFileVersion,
) -> Vec<OmittableField> {
    let mut omittable_fields = Vec::new();
    for (index, field) in fields.iter().enumerate().filter(|(_, field)| !field.is_leaf()) {
        let (path, is_struct) = ([parent_path, &[index]].concat(), field.logical_type.is_struct());
        if is_struct && !field.is_packed_struct() {
            omittable_fields.extend(list_omittable_fields(&field.children, &path, version));
        }
        let has_no_validity = is_struct && version == ConcreteFileVersion::V2_0;
        if field.nullable && (has_no_validity || check_storable_field(field, version).is_err()) {
            omittable_fields.push(OmittableField { path, id: field.id });
        }
    }
    omittable_fields
}

/// Keeps the fields of a struct that would have none left, and so would be read as null.
pub(crate) fn remove_fields(fields: &mut Vec<Field>, field_ids: &[i32]) {
    if fields.iter().any(|field| !field_ids.contains(&field.id)) {
        fields.retain(|field| !field_ids.contains(&field.id));
    }
    fields.iter_mut().for_each(|field| remove_fields(&mut field.children, field_ids));
}

fn contains_any_id(field: &Field, field_ids: &[i32]) -> bool {
    field_ids.contains(&field.id) || field.children.iter().any(|it| contains_any_id(it, field_ids))
}

impl TableSchema {
    /// If not, [`Self::list_omitted_field_ids`] is always empty.
    pub fn has_omittable_fields(&self) -> bool {
        !self.file_layout.omittable_fields.is_empty()
    }

    /// Whether the files of `fragment` may hold values that none of its physical rows has: those of a
    /// dropped or replaced column, or the entries of a dictionary that other rows used.
    pub fn may_hold_unused_values(&self, fragment: &Fragment) -> bool {
        let is_unused = |id: &i32| {
            let field = self.manifest.schema.field_by_id(*id);
            field.is_none_or(|field| field.logical_type.to_string().starts_with("dict:"))
        };
        let mut files = fragment.files.iter().map(|file| decode_file_message(&file.lance_metadata));
        files.any(|file| file.map_or(true, |file| file.fields.iter().any(is_unused)))
    }

    /// The argument of [`Self::omit_fields`] for the rows of `fragment`. Fragments with different
    /// results cannot be merged into one file.
    pub fn list_omitted_field_ids(&self, fragment: &Fragment) -> Vec<i32> {
        let is_stored = |field: &Field| {
            let files = fragment.files.iter().map(|file| decode_file_message(&file.lance_metadata));
            files.flatten().any(|file| contains_any_id(field, &file.fields))
        };
        let field_ids = self.file_layout.omittable_fields.iter().map(|field| field.id);
        field_ids
            .filter(|&id| !self.manifest.schema.field_by_id(id).is_some_and(is_stored))
            .collect()
    }

    /// The runs of rows of `batch` that can share a file, each with the argument of
    /// [`Self::omit_fields`]. `None` if one file with all fields holds the batch.
    pub fn split_by_omitted_fields(
        &self,
        batch: &RecordBatch,
    ) -> Option<impl Iterator<Item = (Range<usize>, Vec<i32>)> + use<>> {
        let find_nulls = |OmittableField { path, id }: &OmittableField| {
            let array = (path[1..].iter())
                .fold(batch.column(path[0]), |parent, &index| parent.as_struct().column(index));
            Some((*id, array.nulls().filter(|nulls| nulls.null_count() > 0)?.clone()))
        };
        let fields: Vec<_> =
            self.file_layout.omittable_fields.iter().filter_map(find_nulls).collect();
        let (mut start, row_count) = (0, fields.first()?.1.len());
        Some(std::iter::from_fn(move || {
            let iter_null_ids = |index| {
                fields.iter().filter(move |(_, nulls)| nulls.is_null(index)).map(|(id, _)| *id)
            };
            let field_ids: Vec<_> = (start < row_count).then(|| iter_null_ids(start).collect())?;
            let is_different = |&index: &usize| iter_null_ids(index).ne(field_ids.iter().copied());
            let end = (start..row_count).find(is_different).unwrap_or(row_count);
            Some((std::mem::replace(&mut start, end)..end, field_ids))
        }))
    }
}
