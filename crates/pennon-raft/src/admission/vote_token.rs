//! Cancels the campaigns that were open when a voter restarted.
//!
//! A voter can grant a vote, lose its disk, and learn the highest vote from peers that the
//! candidate has not reached yet. If those peers then granted the same vote, the candidate would
//! win with a promise that the restarted voter has forgotten, while that voter helps the previous
//! leader to commit entries which the winner lacks.
//!
//! So each node has a token that changes when a restarted peer first probes it, and it grants a
//! vote only against its current token. A candidate uses only tokens that it had before it sent
//! its first request. A peer's grant therefore either precedes the probe, which then reports the
//! vote, or is refused.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use pennon_core::{Result, ensure};
use serde::{Deserialize, Serialize};

use crate::types::Vote;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteToken(u64);

/// The restarted processes of one peer that have probed this process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PeerRestarts {
    /// That of the last probe.
    pub process_id: u64,
    /// How often `process_id` has changed.
    pub count: u64,
}

/// The token that this node gives to candidates, and the restarts of each peer.
pub struct IssuedToken(Mutex<(VoteToken, BTreeMap<u64, PeerRestarts>)>);

impl IssuedToken {
    pub fn new() -> Self {
        Self(Mutex::new((VoteToken(rand::random()), BTreeMap::new())))
    }

    pub fn get(&self) -> VoteToken {
        self.0.lock().0
    }

    pub fn record_restart(&self, node_id: u64, process_id: u64) {
        let (token, peer_restarts) = &mut *self.0.lock();
        let restarts = peer_restarts.entry(node_id).or_default();
        if restarts.count == 0 || restarts.process_id != process_id {
            *restarts = PeerRestarts { process_id, count: restarts.count + 1 };
            *token = VoteToken(rand::random());
        }
    }

    pub fn get_peer_restarts(&self) -> BTreeMap<u64, PeerRestarts> {
        self.0.lock().1.clone()
    }

    pub fn check(&self, token: VoteToken) -> Result<()> {
        ensure!(token == self.get(), Unavailable, "a voter has restarted during this campaign");
        Ok(())
    }
}

/// The tokens that this node has received, by node id.
#[derive(Default)]
pub struct ReceivedTokens(Mutex<TokenMaps>);

#[derive(Default)]
struct TokenMaps {
    newest: BTreeMap<u64, VoteToken>,
    campaign_vote: Option<Vote>,
    at_campaign_start: BTreeMap<u64, VoteToken>,
}

impl ReceivedTokens {
    pub fn insert(&self, node_id: u64, token: VoteToken) {
        self.0.lock().newest.insert(node_id, token);
    }

    /// The first call for `vote` fixes the tokens of its campaign.
    pub fn get_for_campaign(&self, vote: Vote, node_id: u64) -> Option<VoteToken> {
        let maps = &mut *self.0.lock();
        if Some(vote) > maps.campaign_vote {
            maps.campaign_vote = Some(vote);
            maps.at_campaign_start = maps.newest.clone();
        }
        maps.at_campaign_start.get(&node_id).copied().filter(|_| maps.campaign_vote == Some(vote))
    }
}
