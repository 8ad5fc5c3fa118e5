//! The comparison of version lists with the acknowledgements, and the audit after the run.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, FuturesUnordered},
};
use parking_lot::Mutex;
use pennon_client::Table;
use pennon_core::Version;
use pennon_proto::{
    catalog::{VersionInfo, VersionRange},
    service::VersionSelector,
};
use tokio::sync::Semaphore;

use super::ledger::Ledger;
use crate::{
    check::{AnsweredFetch, RowVerifier, Rule},
    clock::{RunClock, sleep_for},
    generator::{Generator, SCAN_FETCH_ROW_COUNT},
    service::{list_versions_after, retry_transient},
    workload::Columns,
};

/// A table's listing may be late by the rest of the retention before a version expires unchecked.
const VERSION_CHECK_INTERVAL_S: f64 = 50.0;
/// The tables' listings are spread over this time, so that they do not disturb the run.
const LISTING_SPREAD_S: f64 = 10.0;
/// High enough that listings keep their schedule when each takes seconds.
const MAX_CONCURRENT_LISTING_COUNT: usize = 512;
const WATERMARK_POLL_INTERVAL_S: f64 = 1.0;
const CONCURRENT_TABLE_COUNT: usize = 64;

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
    /// Ends only with an error. Each table has its own schedule, so a slow listing delays no other.
    pub async fn check_versions_periodically(&self) -> Result<Infallible> {
        let permits = &Semaphore::new(MAX_CONCURRENT_LISTING_COUNT);
        let check_table = async |table: u32| {
            let mut due_s = LISTING_SPREAD_S * f64::from(table) / self.tables.len() as f64;
            loop {
                self.clock.sleep_until(due_s).await;
                let permit = permits.acquire().await?;
                let after =
                    self.ledger.lock().version_checkers[table as usize].get_checked_version();
                let (versions, horizon_ms) = self.list_versions(table, after).await?;
                drop(permit);
                let listed_s = self.clock.get_time_s();
                while self.ledger.lock().get_watermark_s() <= listed_s {
                    sleep_for(WATERMARK_POLL_INTERVAL_S).await;
                }
                self.ledger.lock().check_version_list(table, &versions, horizon_ms, false);
                due_s += VERSION_CHECK_INTERVAL_S;
            }
        };
        let mut checks: FuturesUnordered<_> =
            (0..self.tables.len() as u32).map(check_table).collect();
        match checks.next().await {
            Some(result) => result,
            None => std::future::pending().await,
        }
    }

    /// Also returns the time before which a replaced version may be absent from the list.
    async fn list_versions(&self, table: u32, after: Version) -> Result<(Vec<VersionInfo>, u64)> {
        let versions = list_versions_after(&self.tables[table as usize], after).await?;
        let retention = Duration::from_secs(self.generator.workload.get_retention_s());
        Ok((versions, UNIX_EPOCH.elapsed()?.saturating_sub(retention).as_millis() as u64))
    }

    /// Every commit must have its outcome. Returns the number of rows read.
    pub async fn audit_tables(&self) -> Result<u64> {
        let check_table = async |table: u32| {
            let after =
                self.ledger.lock().version_checkers[table as usize].get_audit_start_version();
            let (versions, horizon_ms) = self.list_versions(table, after).await?;
            self.ledger.lock().check_version_list(table, &versions, horizon_ms, true);
            anyhow::Ok(())
        };
        let tables = stream::iter(0..self.tables.len() as u32).map(Ok);
        tables.try_for_each_concurrent(MAX_CONCURRENT_LISTING_COUNT, check_table).await?;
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
        let rows = retry_transient(|| {
            handle.fetch(VersionSelector::Latest, self.generator.select_keys(ids), None)
        })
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
