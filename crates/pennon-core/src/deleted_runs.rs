//! The encoding of a delta's deleted rows as runs. Every other table's commits wait while a large
//! delta passes through the log and the change feed.

use serde::{Deserializer, Serializer, de::Error};

use crate::{DeletedRow, RowAddress, RowId, encoding::packed};

/// The first row and the row count.
type Run = (DeletedRow, u32);

/// Splits `rows` where the row ids or the addresses are not consecutive.
pub(crate) fn iter_runs(rows: &[DeletedRow]) -> impl Iterator<Item = &[DeletedRow]> {
    rows.chunk_by(|left, right| advance_row(*left, 1) == Some(*right))
}

fn advance_row(DeletedRow { row_id, address }: DeletedRow, count: u32) -> Option<DeletedRow> {
    let address = RowAddress { offset: address.offset.checked_add(count)?, ..address };
    Some(DeletedRow { row_id: RowId(row_id.0.checked_add(count.into())?), address })
}

pub(crate) fn serialize<S: Serializer>(
    rows: &[DeletedRow],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let runs: Vec<Run> = iter_runs(rows).map(|run| (run[0], run.len() as u32)).collect();
    packed::serialize(&runs, serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<DeletedRow>, D::Error> {
    let (runs, mut rows): (Vec<Run>, _) = (packed::deserialize(deserializer)?, Vec::new());
    rows.try_reserve_exact(runs.iter().map(|run| run.1 as usize).sum())
        .map_err(D::Error::custom)?;
    for (first, row_count) in runs {
        rows.extend((0..row_count).map_while(|index| advance_row(first, index)));
    }
    Ok(rows)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        Change, FragmentId,
        encoding::{decode_value, encode_value},
    };

    #[test]
    fn runs_are_short_and_decode_to_the_same_rows() {
        let build_row = |row_id, fragment_id, offset| DeletedRow {
            row_id: RowId(row_id),
            address: RowAddress { fragment_id: FragmentId(fragment_id), offset },
        };
        let mut rows: Vec<_> =
            (0..100_000).map(|offset| build_row(5 + u64::from(offset), 1, offset)).collect();
        rows.extend([
            build_row(100_005, 2, 100_000),
            build_row(100_007, 2, 100_001),
            build_row(u64::MAX, 2, u32::MAX),
            build_row(0, 2, 0),
            build_row(0, 2, 0),
        ]);
        let change = Change { deleted_rows: rows, ..Default::default() };
        let bytes = encode_value(&change).unwrap();
        assert!(bytes.len() < 100);
        assert_eq!(decode_value::<Change>(&bytes).unwrap(), change);
    }
}
