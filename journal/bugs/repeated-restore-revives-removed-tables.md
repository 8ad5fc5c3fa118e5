# Repeating a restore that 16d2364 left unfinished brings removed tables back (open)

**Found by:** a model testing upgrades.

**Symptom:** After an interrupted restore of 16d2364, one restored table was deregistered, and another dropped and purged. The repeat after the upgrade made both live again, the first without an acknowledged append.

**Cause:** That release allowed changes during an unfinished restore, and did not record which tables it had imported. The repeat skips only the locations of live and dropped tables. Restores that a later release starts refuse such changes.

**Considered, not built:**

| Option | Why not |
|---|---|
| Skipping the locations of deregistered tables | The state forgets them after about four minutes, and purged ones at once |
| Deducing the imports from their order | They ran concurrently, and the last imported table may be a removed one |
| Skipping a directory that is empty or has no fence | It may work, but no time was left to show that no live table of an earlier release looks so. A wrong skip loses a table |
| Refusing the repeat | The tables that were not imported would lose their unexported commits |

**Test:** The case `repeated_restore_revives_removed_tables`, an expected failure. It needs the binary of 16d2364, so CI skips it.
