# A conditional DELETE outlived its intent on a node whose clock was ahead

**Found by:** a model reading the code. The case confirmed it: with a clock 120 s ahead, the store applied a lost DELETE 40 s later, and its intent was gone.

**Cause:** object_store signs with the local time, and an expiry is at least 1 s after that. The intent of an unanswered request was kept for 30 s whatever the signature's lifetime.

**Fix:** The intent is kept longer by the time for which the signature exceeds its 20 s. Signing with the store's time was not built: object_store's signer takes no date.

**Test:** The case `delete_outlives_intent_on_fast_clock`.

**Cost:** After a lost DELETE from such a node, the table's deregistration or purge waits for that offset, at most 15 minutes.
