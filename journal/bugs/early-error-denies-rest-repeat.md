# An error before the lookup of an outcome denied a landed REST write

**Found by:** a model that read each route for errors that precede the lookup.

**Symptom:** The repeat of a landed write got 413 from a node that was too small for its JSON body, and 403 with another API key.
A repeated `version/create` or batch got 503 while the catalog was down. A request that got that 413 first landed later on a larger node.

**Cause:** The errors described only the current attempt, and the catalog did not record them.

**Fix:** `api/rest/repeats.rs` answers 403 or 413 only if a lookup shows that the id has not landed, 500 only if the catalog has recorded its rejection, and otherwise 504. The routes of staged
manifests answer 504 instead of 429, 500 and 503.

**Test:** The case `early_error_denies_rest_repeat`. It provokes no 500.

**Cost:** One catalog request for each such error. A first `version/create` in an outage gets 504 too.

**Not covered:** [An attempt that lands after the refusal](write-lands-after-early-refusal.md).
