# A rollback removed the key that a registration had declared

**Found by:** a model testing registered tables.

**Symptom:** After `restore()` to a version from before the registration, the table had no primary key, and an append duplicated one.

**Cause:** Only the registration's own version has the declaration, and a rollback took its key from the restored version.

**Fix:** A rollback to a registered version without a key declares the parent's key in it, and then checks the keys, as it did for a declared one.
The column is found by its field id if a shared file holds that id or a former name matches, and otherwise by its name.
A registration now records the former names that its versions show. The client loads the committed manifest.
Declaring the key in every registered version was rejected: it would read the keys of up to 1,000 versions, and change their schemas.

**Tests:** The case `rollback_removes_declared_key`, and the two tests of rollbacks in `tests/test_register.py`.

**Cost:** Such a rollback reads every key, and is refused if one is repeated or null. A version without the column still removes the key, as an overwrite does.
A key that an earlier release has removed is not recorded anywhere.
