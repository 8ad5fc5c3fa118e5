//! SQL filters, bound to a schema and evaluated on Arrow arrays with three-valued logic.

mod binding;
mod literal;
mod parsing;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use arrow::{
    array::{Array, ArrayRef, AsArray, BooleanArray, Datum, RecordBatch, Scalar},
    buffer::{BooleanBuffer, NullBuffer},
    compute::{and_kleene, cast, is_null, kernels::cmp, not, nullif, or_kleene},
    datatypes::{DataType, Float32Type, Float64Type, Schema},
    error::ArrowError,
    row::RowConverter,
};
use foldhash::HashSet;
use pennon_core::{Error, Result, error};

/// A top-level column, or a field of its structs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ColumnPath {
    pub column_name: String,
    column_index: usize,
    /// The index of the child at each level of structs.
    child_indexes: Vec<usize>,
}

impl ColumnPath {
    /// Identifies the path within a schema, also among other paths: it starts with its length.
    pub fn iter_indexes(&self) -> impl Iterator<Item = usize> {
        [self.child_indexes.len(), self.column_index]
            .into_iter()
            .chain(self.child_indexes.iter().copied())
    }

    /// The values in `batch`, which has the top-level column, as [`Filter::evaluate`] needs them.
    pub fn extract_values(&self, batch: &RecordBatch) -> Result<ArrayRef> {
        let extract_values = || {
            let mut array = batch.column(batch.schema_ref().index_of(&self.column_name)?).clone();
            for &index in &self.child_indexes {
                array = nullif(array.as_struct().column(index), &is_null(&array)?)?;
            }
            let array = cast(&array, &get_compared_type(array.data_type()))?;
            // Arrow orders -0 before 0, and this sum is 0.
            Ok::<ArrayRef, _>(match array.data_type() {
                DataType::Float32 => Arc::new(
                    array.as_primitive::<Float32Type>().unary::<_, Float32Type>(|it| it + 0.0),
                ),
                DataType::Float64 => Arc::new(
                    array.as_primitive::<Float64Type>().unary::<_, Float64Type>(|it| it + 0.0),
                ),
                _ => array,
            })
        };
        extract_values().map_err(convert_error)
    }
}

/// The type in which the values of a column of `data_type` are compared.
fn get_compared_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Dictionary(_, value_type) => get_compared_type(value_type),
        DataType::Float16 => DataType::Float32,
        DataType::LargeUtf8 | DataType::Utf8View => DataType::Utf8,
        DataType::BinaryView | DataType::FixedSizeBinary(_) => DataType::Binary,
        other => other.clone(),
    }
}

fn convert_error(cause: ArrowError) -> Error {
    error!(Internal, "cannot evaluate the filter: {cause}")
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operator {
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
}

impl Operator {
    fn compare_values(
        self,
        left: &dyn Datum,
        right: &dyn Datum,
    ) -> Result<BooleanArray, ArrowError> {
        match self {
            Self::Equal => cmp::eq(left, right),
            Self::NotEqual => cmp::neq(left, right),
            Self::Less => cmp::lt(left, right),
            Self::LessOrEqual => cmp::lt_eq(left, right),
            Self::Greater => cmp::gt(left, right),
            Self::GreaterOrEqual => cmp::gt_eq(left, right),
        }
    }

    fn swap_operands(self) -> Self {
        match self {
            Self::Less => Self::Greater,
            Self::LessOrEqual => Self::GreaterOrEqual,
            Self::Greater => Self::Less,
            Self::GreaterOrEqual => Self::LessOrEqual,
            symmetric => symmetric,
        }
    }
}

/// A column is an index of [`Filter::get_columns`].
enum Predicate {
    /// `None` is null.
    Constant(Option<bool>),
    IsNull(usize),
    /// The column is cast to the type of the one value of `literal`.
    CompareLiteral {
        column: usize,
        operator: Operator,
        literal: ArrayRef,
    },
    CompareColumns {
        left: usize,
        operator: Operator,
        right: usize,
    },
    /// `values` are in the format of `converter`.
    IsInSet {
        column: usize,
        converter: RowConverter,
        values: HashSet<Box<[u8]>>,
    },
    Not(Box<Predicate>),
    All(Vec<Predicate>),
    Any(Vec<Predicate>),
}

impl Predicate {
    fn evaluate(&self, columns: &[ArrayRef], row_count: usize) -> Result<BooleanArray, ArrowError> {
        let combine = |operands: &[Self], identity, kernel: fn(&_, &_) -> Result<_, ArrowError>| {
            let identity = Self::Constant(Some(identity));
            let first = operands.first().unwrap_or(&identity).evaluate(columns, row_count)?;
            (operands.iter().skip(1))
                .try_fold(first, |left, right| kernel(&left, &right.evaluate(columns, row_count)?))
        };
        match self {
            Self::Constant(None) => Ok(BooleanArray::new_null(row_count)),
            Self::Constant(Some(true)) => Ok(BooleanBuffer::new_set(row_count).into()),
            Self::Constant(Some(false)) => Ok(BooleanBuffer::new_unset(row_count).into()),
            Self::IsNull(column) => is_null(&columns[*column]),
            Self::CompareLiteral { column, operator, literal } => operator.compare_values(
                &cast(&columns[*column], literal.data_type())?,
                &Scalar::new(literal),
            ),
            Self::CompareColumns { left, operator, right } => {
                operator.compare_values(&columns[*left], &columns[*right])
            }
            Self::IsInSet { column, converter, values } => {
                let rows = converter.convert_columns(&columns[*column..=*column])?;
                let is_member = rows.iter().map(|row| values.contains(row.data())).collect();
                Ok(BooleanArray::new(is_member, columns[*column].logical_nulls()))
            }
            Self::Not(operand) => not(&operand.evaluate(columns, row_count)?),
            Self::All(operands) => combine(operands, true, and_kleene),
            Self::Any(operands) => combine(operands, false, or_kleene),
        }
    }
}

pub struct Filter {
    columns: Vec<ColumnPath>,
    predicate: Predicate,
}

impl Filter {
    /// Parses a SQL expression over the columns of `schema`.
    pub fn parse(text: &str, schema: &Schema) -> Result<Self> {
        binding::bind_expression(&parsing::parse_expression(text)?, schema)
    }

    /// The columns that the filter reads.
    pub fn get_columns(&self) -> &[ColumnPath] {
        &self.columns
    }

    /// Whether the filter is true for each row. `columns` has `row_count` values for each of
    /// [`Self::get_columns`], from [`ColumnPath::extract_values`].
    pub fn evaluate(&self, columns: &[ArrayRef], row_count: usize) -> Result<BooleanBuffer> {
        let (values, nulls) =
            self.predicate.evaluate(columns, row_count).map_err(convert_error)?.into_parts();
        Ok(nulls.map(NullBuffer::into_inner).map_or(values.clone(), |is_valid| &values & &is_valid))
    }
}
