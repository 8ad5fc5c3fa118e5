//! Resolves the names and the literals of a parsed filter.

use arrow::{
    array::ArrayRef,
    datatypes::{DataType, Field, Fields, Schema},
    row::{RowConverter, SortField},
};
use pennon_core::{Error, Result, ensure, error};
use sqlparser::ast::{BinaryOperator, Expr, Ident, InTarget, UnaryOperator};

use super::{
    ColumnPath, Filter, Operator, Predicate,
    ambiguity::{
        find_literal_ambiguity, find_name_ambiguity, find_nested_list_ambiguity,
        find_quoting_ambiguity, refuse_ambiguity,
    },
    columns::get_compared_type,
    convert_error,
    literal::Literal,
    parsing::build_syntax_error,
};
use crate::ENGINE_ADVICE;

/// A longer `IN` list is a hash set.
const MAX_COMPARED_VALUE_COUNT: usize = 8;
const MAX_QUOTED_CHARACTER_COUNT: usize = 100;
/// The extension types whose values compare as their storage values do.
const COMPARED_EXTENSION_NAMES: [&str; 2] = ["arrow.uuid", "arrow.bool8"];

pub(super) fn bind_expression(expression: &Expr, schema: &Schema) -> Result<Filter> {
    let mut binder = Binder { schema, columns: Vec::new() };
    let predicate = binder.bind_predicate(expression)?;
    Ok(Filter { columns: binder.columns, predicate })
}

fn quote_expression(expression: &Expr) -> String {
    format!("`{:.MAX_QUOTED_CHARACTER_COUNT$}`", expression.to_string())
}

fn refuse_expression(expression: &Expr, expected: &str) -> Error {
    build_syntax_error(format!("{} is not {expected}", quote_expression(expression)))
}

/// As in Lance, a name that matches no field exactly may match one in another case.
fn find_field<'a>(fields: &'a Fields, name: &Ident) -> Result<(usize, &'a Field)> {
    let mut similar_fields = fields
        .iter()
        .enumerate()
        .filter(|(_, field)| field.name().eq_ignore_ascii_case(&name.value));
    let only_similar_field = similar_fields.next().filter(|_| similar_fields.next().is_none());
    let (index, field) = fields.find(&name.value).or(only_similar_field).ok_or_else(|| {
        let names: Vec<_> = fields.iter().map(|field| field.name()).collect();
        error!(ColumnNotFound, "the filter names {:?}, which is not one of {names:?}", name.value)
    })?;
    Ok((index, field))
}

fn check_extension(field: &Field) -> Result<()> {
    match field.extension_type_name() {
        Some(name) if !COMPARED_EXTENSION_NAMES.contains(&name) => Err(error!(
            InvalidInput,
            "column {:?} has the extension type {name}, which a filter can only test with IS NULL; {ENGINE_ADVICE}",
            field.name()
        )),
        _ => Ok(()),
    }
}

fn negate_if(is_negated: bool, predicate: Predicate) -> Predicate {
    if is_negated { Predicate::Not(predicate.into()) } else { predicate }
}

struct BoundColumn<'a> {
    index: usize,
    field: &'a Field,
    compared_type: DataType,
    is_nested: bool,
}

impl BoundColumn<'_> {
    /// `None` for a null.
    fn convert_literal(&self, expression: &Expr) -> Result<Option<ArrayRef>> {
        let literal = match Literal::from_expression(expression) {
            None => return Err(refuse_expression(expression, "a literal")),
            Some(Literal::Null) => return Ok(None),
            Some(literal) => literal,
        };
        let value = literal.convert_for_type(self.field.data_type()).ok_or_else(|| {
            error!(
                InvalidInput,
                "the filter compares column {:?} of type {} with {}, which is not a value of that type; for a cast, {ENGINE_ADVICE}",
                self.field.name(),
                self.field.data_type(),
                quote_expression(expression)
            )
        })?;
        refuse_ambiguity(find_literal_ambiguity(&literal, &self.compared_type))?;
        Ok(Some(value))
    }

    fn compare_literal(&self, operator: Operator, literal: Option<ArrayRef>) -> Predicate {
        let compare = |literal| Predicate::CompareLiteral { column: self.index, operator, literal };
        literal.map_or(Predicate::Constant(None), compare)
    }

    fn bind_list(&self, list: &[Expr]) -> Result<Predicate> {
        let literals: Vec<_> =
            list.iter().map(|it| self.convert_literal(it)).collect::<Result<_>>()?;
        if self.is_nested {
            refuse_ambiguity(list.iter().zip(&literals).find_map(|(expression, literal)| {
                find_nested_list_ambiguity(expression, literal.as_deref()?)
            }))?;
        }
        if literals.len() <= MAX_COMPARED_VALUE_COUNT || literals.iter().all(Option::is_none) {
            let compare = |literal| self.compare_literal(Operator::Equal, literal);
            return Ok(Predicate::Any(literals.into_iter().map(compare).collect()));
        }
        let converter = RowConverter::new(vec![SortField::new(self.compared_type.clone())]);
        let converter = converter.map_err(convert_error)?;
        let encode_value = |literal: &ArrayRef| {
            let rows = converter.convert_columns(std::slice::from_ref(literal));
            Ok(rows.map_err(convert_error)?.row(0).data().into())
        };
        // A literal that needs a wider type equals no value.
        let values = literals.iter().flatten().filter(|it| *it.data_type() == self.compared_type);
        let values = values.map(encode_value).collect::<Result<_>>()?;
        let mut operands = vec![Predicate::IsInSet { column: self.index, converter, values }];
        operands.extend(literals.contains(&None).then_some(Predicate::Constant(None)));
        Ok(Predicate::Any(operands))
    }
}

struct Binder<'a> {
    schema: &'a Schema,
    columns: Vec<ColumnPath>,
}

impl<'a> Binder<'a> {
    fn bind_predicate(&mut self, expression: &Expr) -> Result<Predicate> {
        Ok(match expression {
            Expr::Nested(operand) => self.bind_predicate(operand)?,
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                negate_if(true, self.bind_predicate(expr)?)
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::And | BinaryOperator::Or), right } => {
                let operands = vec![self.bind_predicate(left)?, self.bind_predicate(right)?];
                if *op == BinaryOperator::And {
                    Predicate::All(operands)
                } else {
                    Predicate::Any(operands)
                }
            }
            Expr::BinaryOp { left, op, right } => {
                let operator = match op {
                    BinaryOperator::Eq => Operator::Equal,
                    BinaryOperator::NotEq => Operator::NotEqual,
                    BinaryOperator::Lt => Operator::Less,
                    BinaryOperator::LtEq => Operator::LessOrEqual,
                    BinaryOperator::Gt => Operator::Greater,
                    BinaryOperator::GtEq => Operator::GreaterOrEqual,
                    _ => return Err(refuse_expression(expression, "a comparison")),
                };
                self.bind_comparison(left, operator, right)?
            }
            Expr::Between { expr, negated, low, high } => {
                let operands = vec![
                    self.bind_comparison(expr, Operator::GreaterOrEqual, low)?,
                    self.bind_comparison(expr, Operator::LessOrEqual, high)?,
                ];
                negate_if(*negated, Predicate::All(operands))
            }
            Expr::In { expr, target: InTarget::List(list), negated, global: false } => {
                list.iter().try_for_each(|value| self.check_quoting(value, false))?;
                negate_if(*negated, self.bind_compared_column(expr)?.bind_list(list)?)
            }
            Expr::IsNull(operand) | Expr::IsNotNull(operand) => {
                let is_null = Predicate::IsNull(self.bind_column(operand)?.index);
                negate_if(matches!(expression, Expr::IsNotNull(_)), is_null)
            }
            Expr::Identifier(_) | Expr::CompoundIdentifier(_) => {
                let column = self.bind_compared_column(expression)?;
                let literal = Literal::Boolean(true).convert_for_type(&column.compared_type);
                let literal =
                    literal.ok_or_else(|| refuse_expression(expression, "a Boolean column"))?;
                column.compare_literal(Operator::Equal, Some(literal))
            }
            _ => match Literal::from_expression(expression) {
                Some(Literal::Boolean(value)) => Predicate::Constant(Some(value)),
                Some(Literal::Null) => Predicate::Constant(None),
                _ => return Err(refuse_expression(expression, "one of those conditions")),
            },
        })
    }

    fn bind_comparison(
        &mut self,
        left: &Expr,
        operator: Operator,
        right: &Expr,
    ) -> Result<Predicate> {
        self.check_quoting(left, true)?;
        self.check_quoting(right, false)?;
        let is_literal = |operand| Literal::from_expression(operand).is_some();
        let (left, operator, right) = match is_literal(left) {
            true => (right, operator.swap_operands(), left),
            false => (left, operator, right),
        };
        let left = self.bind_compared_column(left)?;
        if is_literal(right) {
            return Ok(left.compare_literal(operator, left.convert_literal(right)?));
        }
        let right = self.bind_compared_column(right)?;
        ensure!(
            left.compared_type == right.compared_type && !left.compared_type.is_nested(),
            InvalidInput,
            "the filter cannot compare columns of the types {} and {}; {ENGINE_ADVICE}",
            left.field.data_type(),
            right.field.data_type()
        );
        Ok(Predicate::CompareColumns { left: left.index, operator, right: right.index })
    }

    fn check_quoting(&self, operand: &Expr, is_left_operand: bool) -> Result<()> {
        refuse_ambiguity(find_quoting_ambiguity(operand, is_left_operand, self.schema))
    }

    fn bind_compared_column(&mut self, expression: &Expr) -> Result<BoundColumn<'a>> {
        let column = self.bind_column(expression)?;
        check_extension(column.field).map(|()| column)
    }

    fn bind_column(&mut self, expression: &Expr) -> Result<BoundColumn<'a>> {
        self.check_quoting(expression, true)?;
        let (column_name, child_names) = match expression {
            Expr::Nested(operand) => return self.bind_column(operand),
            Expr::Identifier(name) => (name, &[][..]),
            Expr::CompoundIdentifier(names) if !names.is_empty() => (&names[0], &names[1..]),
            _ => return Err(refuse_expression(expression, "a column")),
        };
        let (column_index, mut field) = find_field(self.schema.fields(), column_name)?;
        refuse_ambiguity(find_name_ambiguity(column_name))?;
        let mut path = ColumnPath {
            column_name: field.name().clone(),
            column_index,
            child_indexes: Vec::new(),
        };
        for name in child_names {
            check_extension(field)?;
            let DataType::Struct(children) = field.data_type() else {
                return Err(refuse_expression(expression, "a field of a struct"));
            };
            let (index, child) = find_field(children, name)?;
            path.child_indexes.push(index);
            field = child;
        }
        let index = self.columns.iter().position(|column| *column == path).unwrap_or_else(|| {
            self.columns.push(path);
            self.columns.len() - 1
        });
        let compared_type = get_compared_type(field.data_type());
        Ok(BoundColumn { index, field, compared_type, is_nested: !child_names.is_empty() })
    }
}
