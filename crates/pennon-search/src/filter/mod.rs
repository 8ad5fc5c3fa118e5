//! SQL filters, bound to a schema and evaluated on Arrow arrays with three-valued logic.

mod ambiguity;
mod binding;
mod columns;
mod expiry;
mod literal;
mod parsing;
#[cfg(test)]
mod tests;

use arrow::{
    array::{Array, ArrayRef, BooleanArray, Datum, Scalar},
    buffer::{BooleanBuffer, NullBuffer},
    compute::{and_kleene, cast, is_null, kernels::cmp, not, or_kleene},
    datatypes::Schema,
    error::ArrowError,
    row::RowConverter,
};
use foldhash::HashSet;
use pennon_core::{Error, Result, error};

pub use self::columns::{ColumnPath, ColumnValues};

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
    fn evaluate(
        &self,
        columns: &[ColumnValues],
        row_count: usize,
    ) -> Result<BooleanArray, ArrowError> {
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
            Self::IsNull(column) => is_null(&columns[*column].array),
            Self::CompareLiteral { column, operator, literal } => {
                let column = &columns[*column];
                let is_equality = *operator == Operator::Equal;
                match is_equality.then(|| column.find_equal_strings(literal)).flatten() {
                    Some(is_equal) => Ok(is_equal),
                    None => operator.compare_values(
                        &cast(&column.array, literal.data_type())?,
                        &Scalar::new(literal),
                    ),
                }
            }
            Self::CompareColumns { left, operator, right } => {
                operator.compare_values(&columns[*left].array, &columns[*right].array)
            }
            Self::IsInSet { column, converter, values } => {
                let rows =
                    converter.convert_columns(std::slice::from_ref(&columns[*column].array))?;
                let is_member = rows.iter().map(|row| values.contains(row.data())).collect();
                Ok(BooleanArray::new(is_member, columns[*column].array.logical_nulls()))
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
    /// [`Self::get_columns`].
    pub fn evaluate(&self, columns: &[ColumnValues], row_count: usize) -> Result<BooleanBuffer> {
        let (values, nulls) =
            self.predicate.evaluate(columns, row_count).map_err(convert_error)?.into_parts();
        Ok(nulls.map(NullBuffer::into_inner).map_or(values.clone(), |is_valid| &values & &is_valid))
    }
}
