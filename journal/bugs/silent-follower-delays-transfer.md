# A silent follower delayed the transfer of the leadership

**Found by:** a model checking a record of requests.

**Symptom:** With one of five voters paused, a leader that lost the cache nodes stopped commits for 2.5 to 3 s.

**Cause:** Two readings of the contact counts, the choice of the successor and its collection of vote tokens each waited for every voter.

**Fix:** Each voter is examined on its own, and the first that is ready and has the applied entries is chosen. It waits for a quorum,
and then at most 50 ms for the others. The outage is now 1.0 to 1.3 s.

**Tests:** The case `silent_follower_delays_transfer`, and the simulation's `leader-transfer`, which checks the bound of 2 s.

**Cost:** The successor may lack entries that are not yet applied, and receives them before it campaigns.
