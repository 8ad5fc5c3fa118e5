//! What an API key may do with a table's leases. No key can lock out another.

use pennon_core::{ApiKeyHash, LeaseId, Permission, Result, TableId, ensure};
use pennon_proto::catalog::LeaseKind;

use super::{CatalogState, Floors, table::Lease};

const MAX_LEASE_COUNT: usize = 1000;
/// A key may hold this many leases on a table whose limit others have reached. The root key and
/// the nodes count as one key.
const RESERVED_LEASE_COUNT: usize = 100;
/// Beyond this only the root key and the nodes get their reserve: an administrator can create keys.
const MAX_TOTAL_LEASE_COUNT: usize = 3000;
/// A client's lease survives a shorter interval between two ticks by its own duration.
const MIN_OUTAGE_MS: u64 = 20_000;
/// Above the interval between a client's attempts to renew a lease.
const LEASE_GRACE_MS: u64 = 60_000;

impl Lease {
    /// A deregistration gives up when a renewal fails, so its lease gets no grace.
    pub fn is_expired(&self, floors: &Floors) -> bool {
        let has_grace = self.kind != LeaseKind::Deregistration
            && self.acquired_at_ms + LEASE_GRACE_MS < floors.lease_grace_end_ms
            && floors.clock_ms < floors.lease_grace_end_ms;
        self.expires_at_ms <= floors.clock_ms && !has_grace
    }
}

impl CatalogState {
    /// Precedes the tick of `now_ms`. No lease could be renewed since the previous one.
    pub(super) fn grant_lease_grace(&mut self, now_ms: u64) {
        let is_after_outage =
            self.floors.clock_ms > 0 && now_ms > self.floors.clock_ms + MIN_OUTAGE_MS;
        if is_after_outage && !self.is_replaying_version_5() {
            self.floors.lease_grace_end_ms = now_ms + LEASE_GRACE_MS;
        }
    }

    pub(super) fn is_key_revoked(&self, api_key_hash: Option<ApiKeyHash>) -> bool {
        api_key_hash.is_some_and(|hash| {
            hash != UNKNOWN_API_KEY_HASH && !self.metadata.api_keys.contains_key(&hash)
        })
    }

    /// Precedes a renewal or a release, which need the permission that the acquisition needs. The
    /// cache node has checked the permission to read.
    pub(super) fn check_lease_permission(
        &self,
        table_id: TableId,
        lease_id: LeaseId,
        api_key_hash: Option<ApiKeyHash>,
    ) -> Result<()> {
        let Some(hash) = api_key_hash.filter(|hash| *hash != UNKNOWN_API_KEY_HASH) else {
            return Ok(());
        };
        let namespace = &self.get_table_info(table_id)?.name.namespace;
        let is_allowed = match self.get_table(table_id)?.leases.get(&lease_id).map(|it| it.kind) {
            None | Some(LeaseKind::Reader(_)) => true,
            Some(LeaseKind::Compaction) => (self.metadata.api_keys.get(&hash))
                .is_some_and(|key| key.grant.is_allowed(namespace, Permission::Write)),
            Some(LeaseKind::Deregistration) => false,
        };
        ensure!(
            is_allowed,
            PermissionDenied,
            "the API key may not acquire a lease of the kind of lease {lease_id}"
        );
        Ok(())
    }

    /// Precedes a new lease. At the limit, it ends the leases of revoked keys.
    pub(super) fn admit_lease(
        &mut self,
        table_id: TableId,
        kind: LeaseKind,
        api_key_hash: Option<ApiKeyHash>,
    ) -> Result<()> {
        let mut leases = self.get_table(table_id)?.leases.clone();
        if leases.len() < MAX_LEASE_COUNT {
            return Ok(());
        }
        ensure!(
            !self.is_replaying_version_3(),
            LimitExceeded,
            "the table has {MAX_LEASE_COUNT} leases"
        );
        // A table has at most one.
        if kind == LeaseKind::Deregistration {
            return Ok(());
        }
        let is_revoked = |lease: &Lease| self.is_key_revoked(lease.api_key_hash);
        let is_reader = |lease: &Lease| matches!(lease.kind, LeaseKind::Reader(_));
        leases = leases.into_iter().filter(|(_, lease)| !is_revoked(lease)).collect();
        let own_count = leases.values().filter(|lease| lease.api_key_hash == api_key_hash).count();
        ensure!(
            leases.len() < MAX_LEASE_COUNT || own_count < RESERVED_LEASE_COUNT,
            LimitExceeded,
            "the table has {MAX_LEASE_COUNT} leases, and the API key holds {own_count} of them"
        );
        ensure!(
            leases.len() < MAX_TOTAL_LEASE_COUNT || api_key_hash.is_none(),
            LimitExceeded,
            "the table has {MAX_TOTAL_LEASE_COUNT} leases"
        );
        let is_paused = !leases.values().all(is_reader);
        self.get_table_mut(table_id)?.leases = leases;
        self.update_table_info(table_id, |info| info.is_compaction_paused = is_paused);
        Ok(())
    }
}

/// Stands for the key of a lease from before format version 4.
const UNKNOWN_API_KEY_HASH: ApiKeyHash = [0; 32];

#[cfg(test)]
mod tests {
    use pennon_core::{ApiKeyInfo, Grant, TableName, stored_format::FormatVersion};
    use pennon_proto::catalog::Command;

    use super::*;
    use crate::state::{CommandContext, Tick};

    #[test]
    fn lease_can_be_renewed_after_an_outage_and_expires_otherwise() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::CURRENT);
        let apply_tick = |state: &mut CatalogState, now_s: u64| {
            let (now_ms, table_count) = (now_s * 1000, 1);
            state.apply_tick(&Tick {
                now_ms,
                transaction_lifetime_ms: 0,
                orphan_age_ms: 0,
                table_count,
            });
        };
        apply_tick(&mut state, 1);
        let name = TableName::parse_identifier("t", TableName::DELIMITER);
        let table_id = state.declare_table(&name, 60, &[].into()).unwrap().id;
        let (lease_id, duration_s) = (LeaseId(1), 120);
        let acquire = Command::AcquireLease { table_id, kind: LeaseKind::Compaction, duration_s };
        for lease_id in [lease_id, LeaseId(2)] {
            let context = CommandContext { lease_id, ..Default::default() };
            state.apply_command(&acquire, &context).unwrap();
        }

        apply_tick(&mut state, 3600);
        let renew = Command::RenewLease { table_id, lease_id, duration_s };
        state.apply_command(&renew, &CommandContext::default()).unwrap();

        (3610..=3660).step_by(10).for_each(|now_s| apply_tick(&mut state, now_s));
        assert!(state.tables[&table_id].leases.keys().eq([&lease_id]));
    }

    #[test]
    fn many_keys_hold_a_bounded_number_of_leases() {
        let mut state = CatalogState::default();
        state.start_entry(FormatVersion::CURRENT);
        let name = TableName::parse_identifier("t", TableName::DELIMITER);
        let table_id = state.declare_table(&name, 60, &[].into()).unwrap().id;
        let acquire =
            Command::AcquireLease { table_id, kind: LeaseKind::Compaction, duration_s: 60 };
        for index in 1..=40 {
            let (hash, grant) =
                ([index; 32], Grant { namespace: Vec::new(), permission: Permission::Write });
            let info = ApiKeyInfo { name: index.to_string(), grant };
            let mut context = CommandContext::default();
            state.apply_command(&Command::CreateApiKey { hash, info }, &context).unwrap();
            context.api_key_hash = Some(hash);
            for number in 0..RESERVED_LEASE_COUNT as u64 {
                context.lease_id = LeaseId(u64::from(index) << 32 | number);
                let _ = state.apply_command(&acquire, &context);
            }
        }

        assert_eq!(state.tables[&table_id].leases.len(), MAX_TOTAL_LEASE_COUNT);
        state.apply_command(&acquire, &CommandContext::default()).unwrap();
    }
}
