//! The comparison of version lists with the acknowledgements, and the audit after the run.

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pennon_client::Table;
use pennon_core::Version;
use pennon_proto::{catalog::VersionRange, service::VersionSelector};

use super::ledger::Ledger;
use crate::{
    check::{AnsweredFetch, RowVerifier, Rule},
    clock::{RunClock, sleep_for},
    generator::{Generator, SCAN_FETCH_ROW_COUNT},
    service::{list_versions_after, retry_transient, select_keys},
    workload::Columns,
};

/// Well inside the retention, so that no version expires before it is checked.
const VERSION_CHECK_INTERVAL_S: f64 = 50.0;
/// A shorter remainder of the run is left to the audit.
const MAX_UNCHECKED_S: f64 = 90.0;
const CONCURRENT_TABLE_COUNT: usize = 64;
/// Few, so that the checks during the run do not disturb it.
const CONCURRENT_LISTING_COUNT: usize = 4;

pub async fn read_head_versions(tables: &[Table]) -> Result<Vec<Version>> {
    let range = VersionRange { after: None, limit: 1, is_descending: true };
    let versions = stream::iter(tables).map(|table| async move {
        let versions = retry_transient(|| table.list_versions(range)).await?;
        Ok(versions.first().context("a loaded table has no version")?.version)
    });
    versions.buffered(CONCURRENT_TABLE_COUNT).try_collect().await
}

pub struct Auditor<'a> {
    pub generator: &'a Arc<Generator>,
    pub tables: &'a [Table],
    pub ledger: &'a Mutex<Ledger>,
    pub clock: RunClock,
}

impl Auditor<'_> {
    pub async fn check_versions_periodically(&self) -> Result<()> {
        let mut check_s = 0.0;
        loop {
            self.clock.sleep_until(check_s).await;
            self.check_versions(false).await?;
            if self.generator.workload.get_end_s() - check_s <= MAX_UNCHECKED_S {
                return Ok(());
            }
            check_s += VERSION_CHECK_INTERVAL_S;
        }
    }

    async fn check_versions(&self, is_final: bool) -> Result<()> {
        let lists = stream::iter((0..).zip(self.tables)).map(|(index, table)| async move {
            let checked_version =
                self.ledger.lock().version_checkers[index as usize].get_checked_version();
            anyhow::Ok((index, list_versions_after(table, checked_version).await?))
        });
        let concurrency = if is_final { CONCURRENT_TABLE_COUNT } else { CONCURRENT_LISTING_COUNT };
        let lists: Vec<_> = lists.buffer_unordered(concurrency).try_collect().await?;
        let listed_s = self.clock.get_time_s();
        while self.ledger.lock().get_watermark_s() <= listed_s {
            sleep_for(0.01).await;
        }
        for (index, versions) in lists {
            self.ledger.lock().check_version_list(index, &versions, is_final);
        }
        Ok(())
    }

    /// Every commit must have its outcome. Returns the number of rows read.
    pub async fn audit_tables(&self) -> Result<u64> {
        self.check_versions(true).await?;
        let audited_ids = self.ledger.lock().list_audited_ids();
        let verifier = &RowVerifier::new(self.generator.clone());
        let audits = stream::iter((0..).zip(&audited_ids)).map(|(table, ids)| async move {
            self.audit_row_count(table).await?;
            for ids in ids.chunks(SCAN_FETCH_ROW_COUNT as usize) {
                self.audit_rows(verifier, table, ids).await?;
            }
            anyhow::Ok(())
        });
        audits
            .buffer_unordered(CONCURRENT_TABLE_COUNT)
            .try_collect::<()>()
            .await
            .context("the audit failed")?;
        Ok(audited_ids.iter().map(|ids| ids.len() as u64).sum())
    }

    /// Finds what reads by key cannot: a second row with the same key.
    async fn audit_row_count(&self, table: u32) -> Result<()> {
        let description = retry_transient(|| self.tables[table as usize].describe(None)).await?;
        let ledger = &mut *self.ledger.lock();
        let model = &ledger.models[table as usize];
        let (expected_count, actual_count) =
            (model.count_live_rows(description.version), description.row_count);
        if expected_count.abs_diff(actual_count) > model.count_uncertain_ids() {
            ledger.statistics.violations.record_violation(Rule::NotExactlyOnce, || {
                format!("table {table} has {actual_count} rows, expected {expected_count}")
            });
        }
        Ok(())
    }

    async fn audit_rows(&self, verifier: &RowVerifier, table: u32, ids: &[u64]) -> Result<()> {
        let handle = &self.tables[table as usize];
        let rows =
            retry_transient(|| handle.fetch(VersionSelector::Latest, select_keys(ids), None))
                .await?;
        let ledger = &mut *self.ledger.lock();
        let (model, now_s) = (&ledger.models[table as usize], self.clock.get_time_s());
        let fetch = AnsweredFetch {
            table,
            columns: Columns::All,
            is_fully_checked: true,
            pin: None,
            // Whatever version the answer names, it must hold every acknowledged commit.
            version: rows.get_version().max(model.get_highest_version()),
            seen_version: model.get_highest_version(),
            min_sent_s: now_s,
            max_received_s: now_s,
        };
        let mut received_rows = rows.reply.iter_rows();
        for &id in ids {
            let row = received_rows.next().flatten().map(|(_, row)| row);
            let fingerprint = verifier.fingerprint_received_row(id, row, Columns::All, true);
            if let Some(difference) = verifier.find_difference(model, &fetch, id, fingerprint) {
                ledger.statistics.violations.record_violation(Rule::LostCommit, || difference);
            }
        }
        Ok(())
    }
}
