//! The outcomes of recent transactions. A transaction id belongs to the first request that got an
//! outcome under it: a repeat of that request gets the outcome, and any other request is refused.

use imbl::OrdMap;
use pennon_core::{
    CommitResult, Error, RequestDigest, Result, TableId, TransactionId, ensure,
    stored_format::FormatVersion,
};
use pennon_proto::catalog::{LandedCommit, UNRESOLVED_TABLE_ID};
use serde::{Deserialize, Serialize};

use super::{CatalogState, Output};

/// The table id under which the outcomes of commands are kept.
pub(crate) const COMMAND_SCOPE: TableId = TableId(0);
/// Each tick visits them. An admission adds four.
const MAX_RENEWED_ID_COUNT: usize = 32_768;
/// The message of a rejection can quote a name or a value of any length.
const MAX_MESSAGE_BYTES: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Outcome {
    Committed(CommitResult, RequestDigest),
    Other(Box<Result<Output>>, RequestDigest),
}

/// One table's part of a transaction.
#[derive(Clone, Copy)]
pub(super) struct OutcomeKey {
    pub transaction_id: TransactionId,
    pub table_id: TableId,
}

/// Ordered by the timestamp of the transaction id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Outcomes(OrdMap<(TransactionId, TableId), Outcome>);

impl Outcomes {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// A rejection may quote a key or a value. It takes time proportional to the number of outcomes.
    pub fn redact_rejections(&mut self, table_id: TableId) {
        for (key, outcome) in self.0.clone().iter().filter(|(key, _)| key.1 == table_id) {
            if let Outcome::Other(result, digest) = outcome
                && let Err(error) = &**result
            {
                let mut error = error.clone();
                error.message = "the write was rejected, and a purge has erased the reason".into();
                error.conflict.iter_mut().for_each(|conflict| conflict.key = None);
                self.0.insert(*key, Outcome::Other(Box::new(Err(error)), *digest));
            }
        }
    }

    pub fn record_commit(&mut self, key: OutcomeKey, digest: RequestDigest, result: CommitResult) {
        let outcome = Outcome::Committed(result, digest);
        self.0.insert((key.transaction_id, key.table_id), outcome);
    }

    pub fn record_result(
        &mut self,
        key: OutcomeKey,
        digest: RequestDigest,
        result: Result<Output>,
    ) {
        let outcome = Outcome::Other(Box::new(result.map_err(truncate_message)), digest);
        self.0.insert((key.transaction_id, key.table_id), outcome);
    }
}

/// Keeps both ends of a message over [`MAX_MESSAGE_BYTES`].
fn truncate_message(error: Error) -> Error {
    let message = &error.message;
    if message.len() <= MAX_MESSAGE_BYTES {
        return error;
    }
    let prefix = &message[..message.floor_char_boundary(MAX_MESSAGE_BYTES / 2)];
    let suffix = &message[message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2)..];
    Error { message: format!("{prefix}...{suffix}"), ..error }
}

impl CatalogState {
    /// An id that is below the floor is never revived, because its outcome may be forgotten.
    pub(super) fn renew_transaction(&mut self, transaction_id: TransactionId) -> Result<()> {
        ensure!(
            self.is_transaction_current(transaction_id),
            Expired,
            "transaction {transaction_id} is too old to renew"
        );
        self.renewal_times_ms.insert(transaction_id, self.floors.clock_ms);
        // A create that is repeated must find the table that it staged, and whether it was published.
        let staging_id = transaction_id.get_staging_id();
        if self.outcomes.0.contains_key(&(staging_id, COMMAND_SCOPE)) {
            self.renewal_times_ms.insert(staging_id, self.floors.clock_ms);
            if self.log_format_version >= FormatVersion::V3 {
                let publishing_id = transaction_id.get_publishing_id();
                self.renewal_times_ms.insert(publishing_id, self.floors.clock_ms);
            }
        }
        Ok(())
    }

    /// Makes an id that may be below the floor current for one lifetime, unless it may have been
    /// forgotten. Its expiry counts as that, so no id is admitted twice.
    pub(super) fn admit_transaction(&mut self, id: TransactionId) -> Result<()> {
        if self.expired_ids.may_contain(id)
            || self.renewal_times_ms.contains_key(&id)
            || self.has_outcome(id)
        {
            return Ok(());
        }
        if self.renewal_times_ms.len() >= MAX_RENEWED_ID_COUNT {
            // With half of its lifetime left, an id also works without an admission.
            ensure!(
                id.get_timestamp_ms() >= self.floors.transaction_ms.midpoint(self.floors.clock_ms),
                Overloaded,
                "catalog time is ahead of the clocks, which limits the rate of clients' own transaction ids; POST /v1/transaction-id returns one without that limit"
            );
            return Ok(());
        }
        for id in [id, id.get_staging_id(), id.get_publishing_id(), id.get_reporting_id()] {
            self.renewal_times_ms.insert(id, self.floors.clock_ms);
        }
        Ok(())
    }

    pub fn has_outcome(&self, transaction_id: TransactionId) -> bool {
        let first_entry = self.outcomes.0.get_next(&(transaction_id, TableId(0)));
        first_entry.is_some_and(|(key, _)| key.0 == transaction_id)
    }

    /// The highest timestamp of a transaction id that has an outcome.
    pub fn get_max_transaction_ms(&self) -> u64 {
        self.outcomes.0.get_max().map_or(0, |((id, _), _)| id.get_timestamp_ms())
    }

    /// It also visits the renewed transactions, which are few.
    pub(super) fn remove_expired_outcomes(&mut self) {
        let floor_ms = self.floors.transaction_ms;
        for (transaction_id, renewed_at_ms) in &self.renewal_times_ms.clone() {
            if *renewed_at_ms < floor_ms {
                self.renewal_times_ms.remove(transaction_id);
                self.expired_ids.record_id(*transaction_id);
            }
        }
        let old_keys = self.outcomes.0.keys().take_while(|key| key.0.get_timestamp_ms() < floor_ms);
        let expired_keys: Vec<_> =
            old_keys.filter(|key| !self.is_transaction_current(key.0)).copied().collect();
        for key in expired_keys {
            self.outcomes.0.remove(&key);
            self.expired_ids.record_id(key.0);
        }
    }

    fn is_transaction_current(&self, transaction_id: TransactionId) -> bool {
        transaction_id.get_timestamp_ms() >= self.floors.transaction_ms
            || self.renewal_times_ms.contains_key(&transaction_id)
    }

    /// The first table to which the transaction has committed, or that has rejected it.
    pub fn find_commit(&self, transaction_id: TransactionId) -> Option<LandedCommit> {
        let keys =
            (transaction_id, TableId(COMMAND_SCOPE.0 + 1))..(transaction_id, UNRESOLVED_TABLE_ID);
        let (&(_, table_id), outcome) = self.outcomes.0.range(keys).next()?;
        let (version, rejection_kind) = match outcome {
            Outcome::Committed(result, _) => (Some(result.version), None),
            Outcome::Other(result, _) => (None, Some(result.as_ref().as_ref().err()?.kind)),
        };
        let table = self.metadata.tables.get(&table_id).zip(self.tables.get(&table_id));
        let table = table.or_else(|| {
            let removed = self.removed_tables.get(&table_id)?;
            Some((&removed.dropped_table.as_ref()?.info, &removed.table))
        });
        let table = table.map(|(info, table)| {
            let version = version.unwrap_or(table.get_version());
            (info.name.clone(), table.history.get_definition(version).clone())
        });
        Some(LandedCommit { table_id, table, rejection_kind })
    }

    /// Unlike [`Self::find_commit`], it covers commands, and writes that found no table.
    pub fn find_rejection_kind(
        &self,
        transaction_id: TransactionId,
    ) -> Option<pennon_core::ErrorKind> {
        match self.outcomes.0.get_next(&(transaction_id, TableId(0)))? {
            (key, Outcome::Other(result, _)) if key.0 == transaction_id => {
                Some(result.as_ref().as_ref().err()?.kind)
            }
            _ => None,
        }
    }

    /// See [`pennon_proto::catalog::Query::MayHaveLanded`]. A staged table lands when it is published.
    pub fn may_have_landed(&self, transaction_id: TransactionId) -> bool {
        let list_outcomes =
            |id| self.outcomes.0.range((id, TableId(0))..=(id, UNRESOLVED_TABLE_ID));
        let publishing_id = transaction_id.get_publishing_id();
        let has_publication_outcome = list_outcomes(publishing_id).next().is_some();
        let mut outcomes =
            list_outcomes(if has_publication_outcome { publishing_id } else { transaction_id });
        !self.is_transaction_current(transaction_id)
            || outcomes.any(|(_, it)| !matches!(it, Outcome::Other(result, _) if result.is_err()))
    }

    /// The recorded outcome of a transaction, or `None` if it may still be decided. `is_in_request`
    /// tells whether the request uses the same transaction id for another table as well.
    pub(super) fn find_outcome(
        &self,
        OutcomeKey { transaction_id, table_id }: OutcomeKey,
        digest: RequestDigest,
        is_in_request: impl Fn(TableId) -> bool,
    ) -> Result<Option<Output>> {
        let (outcomes, floors) = (&self.outcomes.0, &self.floors);
        let first_entry = outcomes.get_next(&(transaction_id, TableId(0)));
        let Some((&(_, first_table_id), _)) =
            first_entry.filter(|(key, _)| key.0 == transaction_id)
        else {
            // It may have committed before it was forgotten, so this is not a rejection.
            if !self.is_transaction_current(transaction_id) {
                let mut error = Error::from_forgotten_transaction(transaction_id);
                error.message += &format!(", Unix time {} ms", floors.transaction_ms);
                return Err(error);
            }
            return Ok(None);
        };
        let table_id =
            if first_table_id == UNRESOLVED_TABLE_ID { first_table_id } else { table_id };
        let check_same_request = |is_same: bool, difference: &str| {
            ensure!(
                is_same || self.is_replaying_version_1(),
                InvalidInput,
                "transaction id {transaction_id} was already used {difference}. This request changed nothing; send it with a new transaction id"
            );
            Ok(())
        };
        let Some(outcome) = outcomes.get(&(transaction_id, table_id)) else {
            let difference = match first_table_id == COMMAND_SCOPE || table_id == COMMAND_SCOPE {
                true => "for another operation",
                false => "on another table, or on a dropped table of the same name",
            };
            return check_same_request(is_in_request(first_table_id), difference).map(|()| None);
        };
        let (Outcome::Committed(_, first_digest) | Outcome::Other(_, first_digest)) = outcome;
        // The outcome of a command may describe any table, so it needs a digest that is known to match.
        let is_same = match table_id {
            COMMAND_SCOPE if digest.has_content() && !first_digest.has_content() => {
                // Version 1 recorded no digest, and version 2 encoded some commands differently.
                ensure!(
                    *first_digest != RequestDigest::default()
                        && first_digest.is_compatible_with(digest),
                    OutcomeUnknown,
                    "transaction id {transaction_id} was used before an upgrade, by a request that cannot be compared with this one"
                );
                true
            }
            COMMAND_SCOPE => first_digest.is_same_command(digest),
            _ => first_digest.is_compatible_with(digest),
        };
        check_same_request(is_same, "for another operation, target or set of rows")?;
        match outcome {
            Outcome::Committed(result, _) => Ok(Some(Output::Commits(vec![result.clone()]))),
            Outcome::Other(result, _) => Result::clone(result).map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use pennon_core::{ErrorKind, stored_format::FormatVersion};
    use pennon_proto::catalog::CommandResult;

    use super::*;
    use crate::state::{Record, Tick};

    fn advance_clock(state: &mut CatalogState, now_ms: u64) {
        let tick =
            Tick { now_ms, transaction_lifetime_ms: 1000, orphan_age_ms: 1000, table_count: 1 };
        state.apply_record(&Record::Tick(tick)).unwrap();
    }

    /// Whether the catalog decides a request with `id` now, after an attempt to admit it.
    fn is_decided(state: &mut CatalogState, id: TransactionId) -> bool {
        state.admit_transaction(id).unwrap();
        let mut is_decided = false;
        let _ = state.apply_once(id, COMMAND_SCOPE, RequestDigest::default(), |_| {
            is_decided = true;
            Ok(Output::Done)
        });
        is_decided
    }

    #[test]
    fn id_below_the_floor_is_admitted_unless_it_may_have_been_forgotten() {
        let build_id = |timestamp_ms| TransactionId::new(timestamp_ms, 1);
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::V4);
        advance_clock(&mut state, 5000);
        state.start_entry(FormatVersion::V5);
        advance_clock(&mut state, 60_000);
        let issued_id = build_id(59_500).mark_as_issued();
        let ids = [build_id(6000), build_id(60_000), issued_id, issued_id.get_staging_id()];
        assert!(ids.iter().all(|id| is_decided(&mut state, *id)));
        assert!(!is_decided(&mut state, build_id(3999)), "format version 4 may have forgotten it");

        for now_ms in [60_500, 70_000] {
            advance_clock(&mut state, now_ms);
            assert!(!ids.iter().any(|id| is_decided(&mut state, *id)));
        }
        assert_eq!(state.outcomes.len(), 0);
        assert!(is_decided(&mut state, build_id(59_500)), "only issued ids had this timestamp");
    }

    #[test]
    fn id_beyond_the_admission_limit_needs_half_of_its_lifetime() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::CURRENT);
        advance_clock(&mut state, 5000);
        for index in 0..MAX_RENEWED_ID_COUNT as u128 / 4 {
            state.admit_transaction(TransactionId::new(4600, index)).unwrap();
        }

        assert!(is_decided(&mut state, TransactionId::new(4500, 0)));
        let error = state.admit_transaction(TransactionId::new(4499, 0)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Overloaded);
        assert_eq!(state.renewal_times_ms.len(), MAX_RENEWED_ID_COUNT);
    }

    #[test]
    fn command_of_format_version_2_is_never_denied_to_its_repeat() {
        let digest = RequestDigest::from_request(&"command");
        let mut old_digest = serde_json::to_value(digest).unwrap();
        old_digest["content_hash"] = 0.into();
        let old_digest = serde_json::from_value(old_digest);
        let key = OutcomeKey { transaction_id: TransactionId::new(1, 1), table_id: COMMAND_SCOPE };
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::CURRENT);
        state.outcomes.record_result(
            key,
            old_digest.unwrap(),
            Ok(Output::Command(CommandResult::Done)),
        );

        assert!(state.find_outcome(key, digest, |_| false).unwrap().is_some());
        let changed_digest = RequestDigest::from_request(&("command", "added field"));
        let error = state.find_outcome(key, changed_digest, |_| false).unwrap_err();
        assert_eq!(error.kind, ErrorKind::OutcomeUnknown);
    }
}
