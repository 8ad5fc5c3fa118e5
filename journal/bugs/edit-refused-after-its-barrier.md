# A Lance 14 edit was refused although its barrier had committed

**Found by:** a model that tested edits of outdated pylance 14 handles with random histories.

**Symptom:** An occasional edit failed with an I/O error from the upload of its manifest, and left an empty version. No data was lost.

**Cause:** After the barrier, the manifest was still translated. If the primary had not yet received the barrier, it
compared the outdated edit with the barrier's parent and refused it, instead of reporting a lost race.

**Fix:** A committed barrier stages the conflict itself, so the manifest is not translated.

**Tests:** The case `edit_is_refused_after_its_conflict_commit` delays the primary's feed. Of 400 random histories, 19 ended in a refusal or an unknown result before this fix and
that for a removed fragment in `barrier-fails-appends.md`. None of 800 did afterwards.

**Cost:** None.
