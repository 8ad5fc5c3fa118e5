//! Promise 5: a minority refuses commits and `latest`, promptly and with a retryable error.

use anyhow::{Result, ensure};

use super::Ledger;
use crate::history::History;

/// The client's barrier timeout, which lets a request ride out an election, and the time to
/// notice that the leader has lost its quorum.
const MAX_REFUSAL_MS: u64 = 4500;

pub fn check(history: &History, _: &Ledger) -> Result<()> {
    let commits = history.outcomes.iter().map(|it| (it.span, it.result.as_ref().err()));
    let latest_reads = history.reads.iter().filter(|read| read.pinned_version.is_none());
    let requests: Vec<_> =
        commits.chain(latest_reads.map(|it| (it.span, it.result.as_ref().err()))).collect();
    for isolation in &history.isolations {
        let mut refusal_count = 0;
        for (span, error) in &requests {
            if isolation.host_ids.contains(&span.host_id) && span.start > isolation.start {
                let duration_ms =
                    span.end.time_ms.min(isolation.end.time_ms).saturating_sub(span.start.time_ms);
                ensure!(duration_ms <= MAX_REFUSAL_MS, "no answer for {duration_ms} ms: {span:?}");
                if span.end < isolation.end {
                    let is_refused = error.is_some_and(|error| error.kind.is_transient());
                    ensure!(is_refused, "a minority answered {span:?} with error {error:?}");
                    refusal_count += 1;
                }
            }
        }
        ensure!(refusal_count > 0, "no request was refused during {isolation:?}");
    }
    Ok(())
}
