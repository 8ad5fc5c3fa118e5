//! Rules 1 to 3, and the linearizability of `latest`.

use std::{collections::VecDeque, num::NonZeroU64, sync::Arc};

use pennon_core::{Version, prefetch_line};
use pennon_rows::RowCodec;
use xxhash_rust::xxh3::xxh3_64;

use super::{Rule, TableModel, Violations};
use crate::{
    generator::{Generation, Generator, read_edges},
    workload::Columns,
};

/// A latest answer without a commit that is this old violates rule 3.
const MAX_STALENESS_S: f64 = 1.0;
/// A latest answer without a commit that is this old counts as infinitely slow.
const MAX_TIMED_STALENESS_S: f64 = 0.1;

/// A hash of the checked parts of a row, or `None` if the row is absent.
pub type Fingerprint = Option<NonZeroU64>;

/// Reduces received and expected rows to comparable fingerprints.
pub struct RowVerifier {
    generator: Arc<Generator>,
    /// Indexed by [`Columns`].
    codecs: [RowCodec; 3],
}

/// The fingerprint of a malformed row. Those of other rows are odd.
const MALFORMED: Fingerprint = NonZeroU64::new(2);

/// Takes the length and two words of each of up to three columns.
fn hash_columns(columns: [[u64; 3]; 3]) -> Fingerprint {
    let bytes = columns.map(|words| words.map(u64::to_le_bytes));
    NonZeroU64::new(xxh3_64(bytes.as_flattened().as_flattened()) | 1)
}

impl RowVerifier {
    pub fn new(generator: Arc<Generator>) -> Self {
        let codec = RowCodec::new(generator.schema.clone()).expect("the schema is supported");
        let codecs = [Columns::All, Columns::Text, Columns::Vector].map(|columns| {
            let Some(names) = columns.get_projection() else { return codec.clone() };
            codec.project(&names).expect("the columns exist").get_codec().clone()
        });
        Self { generator, codecs }
    }

    /// Starts to load the edges of the columns, so that the cache misses of all rows overlap.
    fn prefetch_edges(&self, row: &[u8]) {
        let data = &self.generator.workload.data;
        let vector_bytes = 4 * data.vector_dims as usize;
        let text_end = row.len().saturating_sub(usize::from(data.metadata_bytes) + 8);
        for offset in [0, vector_bytes, vector_bytes + 24, text_end, row.len().saturating_sub(1)] {
            prefetch_line(row.as_ptr().wrapping_add(offset));
        }
    }

    pub fn fingerprint_received_row(
        &self,
        id: u64,
        row: Option<&[u8]>,
        columns: Columns,
        is_fully_checked: bool,
    ) -> Fingerprint {
        let mut values = self.codecs[columns as usize].iter_columns(row?);
        let key = self.generator.get_key(id).to_le_bytes();
        if columns == Columns::All && values.next().flatten() != Some(&key) {
            return MALFORMED;
        }
        let mut parts = [[0; 3]; 3];
        for part in &mut parts[..columns.list_columns().len()] {
            let Some(value) = values.next().flatten() else { return MALFORMED };
            let [first, last] =
                if is_fully_checked { [xxh3_64(value), 0] } else { read_edges(value) };
            *part = [value.len() as u64, first, last];
        }
        hash_columns(parts)
    }

    pub fn fingerprint_expected_row(
        &self,
        (table, id): (u32, u64),
        generation: Option<Generation>,
        columns: Columns,
        is_fully_checked: bool,
    ) -> Fingerprint {
        let row = self.generator.get_row(table, id, generation?);
        let mut parts = [[0; 3]; 3];
        for (part, &column) in parts.iter_mut().zip(columns.list_columns()) {
            let value = row[column as usize];
            let [first, last] = if is_fully_checked {
                let mut bytes = Vec::new();
                value.append_bytes(&mut bytes);
                [xxh3_64(&bytes), 0]
            } else {
                value.get_edges()
            };
            *part = [value.length as u64, first, last];
        }
        hash_columns(parts)
    }

    /// Compares a row with the model at `fetch.version`. Returns a description of a difference.
    pub fn find_difference(
        &self,
        model: &TableModel,
        fetch: &AnsweredFetch,
        id: u64,
        received: Fingerprint,
    ) -> Option<String> {
        let is_match = |generation| {
            let (columns, is_fully_checked) = (fetch.columns, fetch.is_fully_checked);
            received
                == self.fingerprint_expected_row(
                    (fetch.table, id),
                    generation,
                    columns,
                    is_fully_checked,
                )
        };
        let expected = model.get_generation(id, fetch.version);
        if is_match(expected) || model.is_uncertain(id) {
            return None;
        }
        let writes = model.get_writes(id);
        let generations = writes.iter().map(|write| Some(write.get_generation()));
        let describe = |generation| match generation {
            None => "an absent row".to_owned(),
            Some(0) => "the loaded row".to_owned(),
            Some(generation) => format!("the row of commit {}", generation - 1),
        };
        let actual = generations.chain([Some(0), None]).find(|&generation| is_match(generation));
        let versions: Vec<_> = writes.iter().map(|write| write.get_version().0).collect();
        Some(format!(
            "table {} id {id} at version {} (pin {:?}, {:.3} s): expected {}, got {}; the id was \
             written at versions {versions:?}",
            fetch.table,
            fetch.version,
            fetch.pin,
            fetch.min_sent_s,
            describe(expected),
            actual.map_or("unknown bytes".to_owned(), describe),
        ))
    }
}

/// A fetch that got an answer.
#[derive(Clone, Copy, Debug)]
pub struct AnsweredFetch {
    pub table: u32,
    pub columns: Columns,
    pub is_fully_checked: bool,
    pub pin: Option<Version>,
    /// The version that the answer names.
    pub version: Version,
    /// The highest version of the table that was received before the fetch was sent.
    pub seen_version: Version,
    /// A lower bound of the time of sending, on the clock of the acknowledgements.
    pub min_sent_s: f64,
    /// An upper bound of the time of the answer, on the same clock.
    pub max_received_s: f64,
}

/// The age of the oldest acknowledged commit that a latest answer lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// It lacks none, or the fetch is pinned.
    Linearizable,
    /// At most 100 ms.
    Recent,
    /// Over 100 ms.
    Stale,
}

/// Holds the fingerprints of answers until the watermark passes them. `T` is the caller's context.
pub struct FetchChecker<T> {
    verifier: RowVerifier,
    fetches: VecDeque<(AnsweredFetch, usize, T)>,
    rows: VecDeque<(u64, Fingerprint)>,
    pub violations: Violations,
}

impl<T> FetchChecker<T> {
    pub fn new(generator: Arc<Generator>) -> Self {
        Self {
            verifier: RowVerifier::new(generator),
            fetches: VecDeque::with_capacity(1 << 16),
            rows: VecDeque::with_capacity(1 << 20),
            violations: Violations::default(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fetches.is_empty()
    }

    /// When the oldest unchecked answer arrived.
    pub fn find_oldest_answer_s(&self) -> Option<f64> {
        self.fetches.front().map(|(fetch, ..)| fetch.max_received_s)
    }

    pub fn push_answer<'a>(
        &mut self,
        fetch: AnsweredFetch,
        ids: &[u64],
        rows: impl ExactSizeIterator<Item = Option<&'a [u8]>> + Clone,
        context: T,
    ) {
        if rows.len() != ids.len() || fetch.pin.is_some_and(|pin| pin != fetch.version) {
            self.violations.record_violation(Rule::WrongAnswer, || {
                format!("{} rows for {} ids in {fetch:?}", rows.len(), ids.len())
            });
        }
        rows.clone().flatten().for_each(|row| self.verifier.prefetch_edges(row));
        let row_count = ids.len().min(rows.len());
        self.rows.extend(ids.iter().zip(rows).map(|(&id, row)| {
            let (columns, is_fully_checked) = (fetch.columns, fetch.is_fully_checked);
            (id, self.verifier.fingerprint_received_row(id, row, columns, is_fully_checked))
        }));
        self.fetches.push_back((fetch, row_count, context));
    }

    /// Checks the oldest answer if it arrived before the watermark. Returns whether its rows are
    /// right, its freshness and its context.
    pub fn check_next(
        &mut self,
        models: &[TableModel],
        watermark_s: f64,
    ) -> Option<(bool, Freshness, T)> {
        let (fetch, row_count, context) =
            self.fetches.pop_front_if(|(fetch, ..)| fetch.max_received_s < watermark_s)?;
        let model = &models[fetch.table as usize];
        if let Some((next_fetch, next_row_count, _)) = self.fetches.front() {
            let next_model = &models[next_fetch.table as usize];
            let next_rows = self.rows.range(row_count..row_count + next_row_count);
            next_rows.for_each(|(id, _)| next_model.prefetch_writes(*id));
        }
        let mut is_correct = true;
        for (id, received) in self.rows.drain(..row_count) {
            // An answer older than the model's history is a violation of rule 3 already.
            if is_correct
                && fetch.version >= model.oldest_version
                && let Some(difference) = self.verifier.find_difference(model, &fetch, id, received)
            {
                self.violations.record_violation(Rule::WrongAnswer, || difference);
                is_correct = false;
            }
        }
        Some((is_correct, self.check_freshness(model, &fetch), context))
    }

    fn check_freshness(&mut self, model: &TableModel, fetch: &AnsweredFetch) -> Freshness {
        if fetch.pin.is_some() {
            return Freshness::Linearizable;
        }
        if fetch.version < fetch.seen_version {
            self.violations.record_violation(Rule::VersionRegression, || format!("{fetch:?}"));
        }
        let get_required_version = |age_s| model.get_highest_version_at(fetch.min_sent_s - age_s);
        if fetch.version >= get_required_version(0.0) {
            return Freshness::Linearizable;
        }
        if fetch.version >= get_required_version(MAX_TIMED_STALENESS_S) {
            return Freshness::Recent;
        }
        let required_version = get_required_version(MAX_STALENESS_S);
        if fetch.version < required_version {
            self.violations.record_violation(Rule::StaleLatest, || {
                format!("version {required_version} was acknowledged over 1 s before {fetch:?}")
            });
        }
        Freshness::Stale
    }
}
