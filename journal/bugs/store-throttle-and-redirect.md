# One 503 cut the store's concurrency to 1, and ranged GETs followed no redirect

Found by a model reading the code.

**Symptom.** After one 503, a quiet node sent one request at a time, and needed about 131,000 successes to return
to 512. A ranged GET failed on a 307 that other requests followed.

**Cause.** The limit fell to 0.7 of the requests in flight, however few, and grew only additively. Ranged GETs use
hyper directly.

**Fix.** The first 503 in 5 s only scales the limit, and 5 s after the last decrease it grows by one with each
success. A redirected ranged GET is repeated through the client of the other requests. That client signs no request
again, so a redirect to another host still needs `store.endpoint` to name that host.

**Tests.** `limit_of_a_quiet_node_survives_one_throttle_and_recovers_from_many` and
`ranged_get_follows_a_redirect`.

**Cost.** At the store's rate limit, the limit takes about one more round trip to fall (unmeasured).
