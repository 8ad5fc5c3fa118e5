# Repeating a restore that 16d2364 left unfinished brings removed tables back

**Found by:** a model testing upgrades.

**Symptom:** After an interrupted restore of 16d2364, one restored table was deregistered, and another dropped and purged. The repeat after the upgrade made both live again, the first without an acknowledged append.

**Cause:** That release allowed changes during an unfinished restore, and did not record which tables it had imported. The repeat skips only the locations of live and dropped tables. Restores that a later release starts refuse such changes.

**Tried:** The repeat of such a restore skipped a created table if its directory had no manifest, or if the newest one had no fence and was not below the archived head. The case passed, but a second program kept only 20 of 301 live tables, and all of them without the change:

- By the code, `has_fence` does not recognize the fence of 16d2364. That could be corrected, which was not built. But that release's docs also name live tables with a writable head: those of earlier releases and of interrupted deregistrations.
- One table was created while the store refused manifests. 16d2364 acknowledged and archived it, and it was skipped as purged. The archive does not record whether a table was exported.

A wrong skip loses a table, so the change was dropped.

**Considered, not built:**

| Option | Why not |
|---|---|
| Skipping the locations of deregistered tables | The state forgets them after about four minutes, and purged ones at once |
| Deducing the imports from their order | They ran concurrently, and the last imported table may be a removed one |
| Refusing the repeat | The tables that were not imported would lose their unexported commits |

**Fix:** A leader of format 6 exits before its first entry if such a restore is unfinished, and says to finish it with the earlier release. That release can still bring back tables that were removed under it.

**Test:** The case `repeated_restore_revives_removed_tables`. It starts from recordings of 16d2364.
