# A handle that overwrote a table did not know its key (partly open)

**Found by:** a model testing Lance clients.

**Symptom:** After an overwrite with rows that have no key metadata, the same handle's rename and cast of the
key column removed the primary key. Its `merge_insert` of a key that another client has since written is
refused with `DuplicateKey` instead of being redone.

**Cause:** Pennon adds the key to the committed schema, and the handle continues with its own manifest. A
later commit found the key only by its field id or its name.

**Fix:** A new field at the key's position is the key.

The `merge_insert` is still refused, and the error now says to open the latest version. Lance loads the
committed manifest only after a failed `version/create`, and answering 409 for a commit that has landed would
break the promise that a refused request never lands. That was not built.

**Tests:** `tests/test_stale_lance_handles.py`. The case `overwriting_handle_lacks_primary_key` remains an
expected failure.

**Cost:** None.
