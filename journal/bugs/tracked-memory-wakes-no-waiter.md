# A large reservation was refused although its memory had become free

**Found.** A model found it while it reviewed [its fix for dictionaries](compressed-dictionary.md), which makes it more likely.

**Cause.** Tracked memory beyond its share is taken from the pool `large`, but its release did not wake that pool's
waiters. Unless another large reservation came or went, they got `Overloaded` after 10 s.

**Fix.** The release wakes them. It costs one comparison while there is no excess.

**Test.** `release_of_excess_tracked_memory_wakes_a_large_waiter`.
