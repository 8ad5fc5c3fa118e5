//! Parses the text of a filter in bounded time and stack space.

use std::fmt::Display;

use pennon_core::{Error, Result, ensure, error};
use sqlparser::{
    ast::Expr,
    dialect::Dialect,
    keywords::Keyword,
    parser::Parser,
    tokenizer::{Token, Tokenizer},
};

use crate::ENGINE_ADVICE;

const MAX_TEXT_BYTES: usize = 256 << 10;
/// The parser limits the nesting of parentheses, but a chain of operators is as deep as it is long.
const MAX_OPERATOR_COUNT: usize = 512;
/// Any other word is a name, so a column such as `user` or `interval` needs no quotes.
const KEYWORDS: [Keyword; 9] = {
    use Keyword::*;
    [AND, BETWEEN, FALSE, IN, IS, NOT, NULL, OR, TRUE]
};
/// These are keywords before a string, or before a precision and a string.
const TYPE_KEYWORDS: [Keyword; 3] = [Keyword::DATE, Keyword::TIME, Keyword::TIMESTAMP];

/// As in pylance, backticks enclose a name, and double quotes a string.
#[derive(Debug)]
struct LanceDialect;

impl Dialect for LanceDialect {
    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        character.is_alphanumeric() || character == '_'
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        character == '`'
    }
}

pub(super) fn build_syntax_error(cause: impl Display) -> Error {
    error!(
        InvalidInput,
        "the filter is not supported: {cause}. It may have comparisons, BETWEEN, IN, IS NULL, AND, OR and NOT; for other SQL, {ENGINE_ADVICE}"
    )
}

pub(super) fn parse_expression(text: &str) -> Result<Expr> {
    ensure!(
        text.len() <= MAX_TEXT_BYTES,
        LimitExceeded,
        "the filter has {} bytes, over the limit of {MAX_TEXT_BYTES}; {ENGINE_ADVICE}",
        text.len()
    );
    let mut tokens = Tokenizer::new(&LanceDialect, text).tokenize().map_err(build_syntax_error)?;
    tokens.retain(|token| !matches!(token, Token::Whitespace(_)));
    let mut operator_count = 0;
    for index in 0..tokens.len() {
        let precedes_string = matches!(
            tokens[index + 1..],
            [Token::SingleQuotedString(_), ..]
                | [
                    Token::LParen,
                    Token::Number(..),
                    Token::RParen,
                    Token::SingleQuotedString(_),
                    ..
                ]
        );
        let follows_comma = index > 0 && tokens[index - 1] == Token::Comma;
        match &mut tokens[index] {
            Token::Word(word) if TYPE_KEYWORDS.contains(&word.keyword) && precedes_string => {}
            Token::Word(word) if !KEYWORDS.contains(&word.keyword) => {
                word.keyword = Keyword::NoKeyword
            }
            Token::Minus if follows_comma => {}
            Token::Comma
            | Token::Number(..)
            | Token::SingleQuotedString(_)
            | Token::DoubleQuotedString(_)
            | Token::HexStringLiteral(_) => {}
            _ => operator_count += 1,
        }
    }
    ensure!(
        operator_count <= MAX_OPERATOR_COUNT,
        LimitExceeded,
        "the filter has {operator_count} operators and parentheses, over the limit of {MAX_OPERATOR_COUNT}; use IN for a list of values"
    );
    let mut parser = Parser::new(&LanceDialect).with_tokens(tokens);
    let expression = parser.parse_expr().map_err(build_syntax_error)?;
    parser.expect_token(&Token::EOF).map_err(build_syntax_error)?;
    Ok(expression)
}
