//! The leader's requests for the clocks of the other voters. See [`crate::clock`].

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use pennon_core::{NodeId, Result};
use pennon_proto::catalog::method;
use tokio::time::sleep;

use crate::{clock::Electorate, config::MEMBER_REQUEST_TIMEOUT, context::Context};

pub(crate) const VOTER_SAMPLE_INTERVAL: Duration = Duration::from_millis(150);

/// The leader's task that reads the clocks of the other voters.
pub(crate) async fn sample_voter_clocks(context: Arc<Context>) {
    let sample_clock = async |(node_id, address): (NodeId, String)| -> Result<()> {
        let (method, timeout) = (method::READ_CLOCKS, MEMBER_REQUEST_TIMEOUT);
        let request =
            |estimate_ms| context.call_member(node_id, &address, method, estimate_ms, timeout);
        context.catalog_clock.sample_voter(node_id, request).await
    };
    loop {
        let members = context.list_other_members();
        let member_ids = members.keys().copied().collect();
        let electorate = Electorate::new(member_ids, &context.replica.state.lock().metadata);
        context.catalog_clock.update_electorate(electorate);
        join_all(members.into_iter().map(sample_clock)).await;
        sleep(VOTER_SAMPLE_INTERVAL).await;
    }
}
