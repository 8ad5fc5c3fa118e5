//! The filter of a time to live.

use std::sync::Arc;

use arrow::{
    array::{ArrayRef, Date32Array, Date64Array, Int64Array},
    compute::cast,
    datatypes::{DataType, Schema, TimeUnit},
    temporal_conversions::{
        MICROSECONDS, MILLISECONDS, MILLISECONDS_IN_DAY, NANOSECONDS, SECONDS_IN_DAY,
    },
};
use pennon_core::{Result, RowTtl, error};

use super::{ColumnPath, Filter, Operator, Predicate, convert_error, literal::Literal};

impl Filter {
    /// Selects the rows that have expired at the Unix time `now_s`. Fails unless `schema` has a column
    /// for `ttl`.
    pub fn select_expired_rows(ttl: &RowTtl, now_s: u64, schema: &Schema) -> Result<Self> {
        let name = &ttl.column;
        let (column_index, field) = schema.fields().find(name).ok_or_else(|| {
            error!(ColumnNotFound, "the table has no column {name:?} for its time to live")
        })?;
        let refuse_type = |type_name: &dyn std::fmt::Display| {
            error!(
                InvalidInput,
                "column {name:?} has type {type_name}, but a time to live needs a timestamp, a date, or Unix seconds as a float64 or an integer of 32 or 64 bits"
            )
        };
        // The stored integer of a pandas period, for example, counts days or months.
        if let Some(extension_name) = field.extension_type_name() {
            return Err(refuse_type(&extension_name));
        }
        // A cutoff that saturates is the least value of its type, so it selects no row.
        let cutoff_s = (now_s as i64).saturating_sub_unsigned(ttl.ttl_s);
        let cutoff_day = cutoff_s.div_euclid(SECONDS_IN_DAY);
        let literal: ArrayRef = match field.data_type() {
            data_type @ DataType::Timestamp(unit, _) => {
                let ticks = cutoff_s.saturating_mul(match unit {
                    TimeUnit::Second => 1,
                    TimeUnit::Millisecond => MILLISECONDS,
                    TimeUnit::Microsecond => MICROSECONDS,
                    TimeUnit::Nanosecond => NANOSECONDS,
                });
                cast(&Int64Array::from(vec![ticks]), data_type).map_err(convert_error)?
            }
            DataType::Date32 => {
                Arc::new(Date32Array::from(vec![i32::try_from(cutoff_day).unwrap_or(i32::MIN)]))
            }
            DataType::Date64 => {
                Arc::new(Date64Array::from(vec![cutoff_day.saturating_mul(MILLISECONDS_IN_DAY)]))
            }
            data_type @ (DataType::Int32
            | DataType::UInt32
            | DataType::Int64
            | DataType::UInt64
            | DataType::Float64) => Literal::Number(cutoff_s.to_string())
                .convert_for_type(data_type)
                .expect("an integer compares with every number"),
            data_type => return Err(refuse_type(data_type)),
        };
        let column =
            ColumnPath { column_name: name.clone(), column_index, child_indexes: Vec::new() };
        let predicate = Predicate::CompareLiteral { column: 0, operator: Operator::Less, literal };
        Ok(Self { columns: vec![column], predicate })
    }
}
