//! Prints the result of a command as an aligned table or as JSON.

use std::io::{ErrorKind, Write, stdout};

use anyhow::Result;
use serde::Serialize;
use serde_json::{Map, Value};

use super::Target;

/// In JSON, each row is an object with `columns` as its keys.
pub fn print_rows<const N: usize>(
    target: &Target,
    columns: [&str; N],
    rows: impl IntoIterator<Item = [Value; N]>,
) -> Result<()> {
    if target.json {
        return print_json(&build_objects(columns, rows));
    }
    let header = columns.map(str::to_uppercase);
    let lines: Vec<[String; N]> =
        [header].into_iter().chain(rows.into_iter().map(|row| row.map(format_cell))).collect();
    let get_width =
        |index: usize| lines.iter().map(|line| line[index].chars().count()).max().unwrap_or(0);
    let widths: [usize; N] = std::array::from_fn(get_width);
    lines.iter().try_for_each(|line| {
        let cells: String =
            line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        print_line(cells.trim_end())
    })
}

pub fn build_objects<const N: usize>(
    columns: [&str; N],
    rows: impl IntoIterator<Item = [Value; N]>,
) -> Vec<Map<String, Value>> {
    rows.into_iter().map(|row| columns.map(String::from).into_iter().zip(row).collect()).collect()
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_line(&serde_json::to_string_pretty(value)?)
}

pub fn print_line(text: &str) -> Result<()> {
    match writeln!(stdout(), "{text}") {
        Err(cause) if cause.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

fn format_cell(value: Value) -> String {
    match value {
        Value::Null => "-".into(),
        // Names come from users, and must not reach the terminal as control sequences.
        Value::String(text) => text.replace(char::is_control, "\u{fffd}"),
        Value::Array(items) => items.into_iter().map(format_cell).collect::<Vec<_>>().join(","),
        value => value.to_string(),
    }
}
