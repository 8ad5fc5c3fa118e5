//! The vector column of a search, and the conversion of its elements.

use arrow::{
    array::{Array, AsArray},
    compute::cast,
    datatypes::{DataType, Float32Type, Schema},
};
use half::f16;
use pennon_core::{Result, ensure, error};

use crate::ENGINE_ADVICE;

/// The dot product of two vectors of this many 8-bit codes fits in 32 bits.
pub(crate) const MAX_DIMENSION: usize = 1 << 16;
/// The only extension type whose storage values are known to be the elements of a vector.
const TENSOR_EXTENSION_NAME: &str = "arrow.fixed_shape_tensor";

/// A top-level column of fixed-size lists of floats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct VectorColumn {
    /// In the table's schema.
    pub index: usize,
    pub dimension: usize,
    element_bytes: usize,
}

impl VectorColumn {
    /// `None` unless `schema` has a vector column at `index`.
    pub fn describe_field(schema: &Schema, index: usize) -> Option<Self> {
        let field = schema.fields().get(index)?;
        if field.extension_type_name().is_some_and(|name| name != TENSOR_EXTENSION_NAME) {
            return None;
        }
        match field.data_type() {
            DataType::FixedSizeList(element, size) if element.data_type().is_floating() => {
                let element_bytes = element.data_type().primitive_width()?;
                Some(Self { index, dimension: *size as usize, element_bytes })
            }
            _ => None,
        }
    }

    /// The column with `name`, or else the only vector column of `dimension`.
    pub fn find_in_schema(schema: &Schema, name: Option<&str>, dimension: usize) -> Result<Self> {
        let describe_column = |index: usize| Self::describe_field(schema, index);
        let column = match name {
            Some(name) => {
                let Some((index, field)) = schema.fields().find(name) else {
                    return Err(error!(
                        ColumnNotFound,
                        "the table has no top-level column {name:?}; to search a nested one, {ENGINE_ADVICE}"
                    ));
                };
                describe_column(index).ok_or_else(|| {
                    error!(
                        Unsupported,
                        "column {name:?} has type {}, and a search needs a fixed-size list of floats; {ENGINE_ADVICE}",
                        field.extension_type_name().map_or(field.data_type().to_string(), Into::into)
                    )
                })?
            }
            None => {
                let mut columns: Vec<_> =
                    (0..schema.fields().len()).filter_map(describe_column).collect();
                ensure!(
                    !columns.is_empty(),
                    Unsupported,
                    "the table has no column of fixed-size lists of floats; to search another type, {ENGINE_ADVICE}"
                );
                let names: Vec<_> =
                    columns.iter().map(|it| schema.field(it.index).name()).collect();
                if columns.len() > 1 {
                    columns.retain(|column| column.dimension == dimension);
                }
                ensure!(
                    columns.len() == 1,
                    InvalidInput,
                    "{} of the vector columns {names:?} have dimension {dimension}; set column",
                    columns.len()
                );
                columns[0]
            }
        };
        ensure!(
            column.dimension == dimension,
            InvalidInput,
            "the query vector has dimension {dimension}, and column {:?} has {}",
            schema.field(column.index).name(),
            column.dimension
        );
        ensure!(
            (1..=MAX_DIMENSION).contains(&dimension),
            Unsupported,
            "dimension {dimension} is not from 1 to {MAX_DIMENSION}; {ENGINE_ADVICE}"
        );
        Ok(column)
    }

    pub fn get_vector_bytes(&self) -> usize {
        self.dimension * self.element_bytes
    }

    /// Replaces the contents of `vector` by the little-endian elements in `bytes`.
    #[inline]
    pub fn decode_vector(&self, bytes: &[u8], vector: &mut Vec<f32>) {
        vector.clear();
        match self.element_bytes {
            2 => {
                vector.extend(bytes.as_chunks().0.iter().map(|it| f16::from_le_bytes(*it).to_f32()))
            }
            4 => vector.extend(bytes.as_chunks().0.iter().map(|it| f32::from_le_bytes(*it))),
            _ => vector.extend(bytes.as_chunks().0.iter().map(|it| f64::from_le_bytes(*it) as f32)),
        }
    }
}

/// The values of an array of floats of any width.
pub fn convert_to_floats(array: &dyn Array) -> Result<Vec<f32>> {
    let floats = cast(array, &DataType::Float32)
        .map_err(|cause| error!(Internal, "cannot convert the elements of vectors: {cause}"))?;
    Ok(floats.as_primitive::<Float32Type>().values().to_vec())
}
