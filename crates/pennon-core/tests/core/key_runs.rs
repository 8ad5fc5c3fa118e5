//! Appends whose keys the intent holds as runs.

use std::{ops::Range, sync::Arc};

use pennon_core::*;
use proptest::prelude::*;

fn build_append(base_version: Version, runs: &[Range<i64>]) -> WriteIntent {
    let mut write =
        WriteIntent { base_version, resolved_version: base_version, ..Default::default() };
    runs.iter().cloned().flatten().for_each(|key| write.written_keys.push_integer(key));
    let row_count = write.written_keys.len() as u32;
    write.fragments.push(NewFragment { files: Vec::new(), row_count });
    write
}

fn resolve_append(history: &TableHistory, write: WriteIntent) -> Result<Delta> {
    let (transaction_id, intent) = (TransactionId::default(), Intent::Write(write));
    resolve_commit(history, &CommitRequest { transaction_id, table_id: TableId(1), intent }, 0)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn compressed_append_has_the_outcome_of_its_listed_keys(
        appends in prop::collection::vec(
            (0..8u64, prop::collection::vec((0..40i64, prop_oneof![Just(1), 4096..4100i64]), 1..3)),
            12,
        ),
    ) {
        let mut state = TableState::new_uncommitted(TableId(1));
        state.version = Version::FIRST;
        Arc::make_mut(&mut state.definition).primary_key = Some("id".into());
        let (mut history, mut commits) = (TableHistory::new(state), Vec::<Vec<Range<i64>>>::new());
        for (lag, runs) in appends {
            let runs = Vec::from_iter(runs.iter().map(|(at, length)| at * 4098..at * 4098 + length));
            let base_index = commits.len().saturating_sub(lag as usize);
            let write = build_append(Version(1 + base_index as u64), &runs);
            let mut compressed_write = write.clone();
            compressed_write.compress_keys();
            prop_assert_eq!(compressed_write.written_keys.is_empty(), write.written_keys.len() >= 4096);

            let result = resolve_append(&history, compressed_write);

            prop_assert_eq!(&result, &resolve_append(&history, write));
            let has_conflict = commits[base_index..].iter().flatten().any(|left| {
                runs.iter().any(|right| left.start < right.end && right.start < left.end)
            });
            prop_assert_eq!(result.is_err(), has_conflict);
            if let Ok(delta) = result {
                history.apply_delta(Arc::new(delta)).unwrap();
                commits.push(runs);
            }
        }
    }
}
