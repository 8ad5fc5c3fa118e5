# A voter did not say that its peers ran another release

**Found.** A model testing the operator's tools found it. The voter reported that they did not answer, and
advised a forced admission.

**Cause.** Every error of a probe but a wrong `cluster_secret` was discarded.

**Fix.** The voter logs a peer's `Unsupported` refusal once, which names both versions, and its waiting reason
starts with those peers.

**Tests.** The case `voter_omits_cause_of_refused_handshake`, with the recorded refusal of 16d2364.

**Cost.** None.
