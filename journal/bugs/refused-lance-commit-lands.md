# A refused Lance commit landed

**Found by:** a model testing Lance clients.

**Symptom:** `version/create` answered 404 for a dropped table. After an undrop, a delayed copy of the catalog
request landed.

**Cause:** The rejection was not recorded, on the assumption that a copy meets the same check. That holds for
a taken version, but not for a dropped or frozen table.

**Fix:** Every definite rejection is recorded before the client sees it. If that fails, the outcome is
reported as unknown.

**Tests:** The case `refused_lance_commit_lands`.

**Cost:** One more catalog round for a commit that the leader rejects. Not measured.
