# A handle that overwrote a table did not know its key

**Found by:** a model testing Lance clients.

**Symptom:** After an overwrite with rows that have no key metadata, the same handle's rename and cast of the
key column removed the primary key. Its `merge_insert` of a key that another client has since written was
refused with `DuplicateKey` instead of being redone.

**Cause:** Pennon adds the key to the committed schema, and the handle continues with its own manifest. A
later commit found the key only by its field id or its name.

**Fix:** A new field at the key's position is the key.

Lance loads the committed manifest only if `version/create` fails, and answering 409 for a commit that has landed
would break the promise that a refused request never lands. But Lance also takes a reply of 200 without the optional
field `version` for a failure, finds its transaction in that version, and continues with the committed manifest. So
the reply to such an overwrite omits the field, for Lance 14 and later. A handle that commits without the namespace
still gets `DuplicateKey`, with the advice to open the latest version.

**Tests:** `tests/test_stale_lance_handles.py`, and the case `overwriting_handle_lacks_primary_key`.

**Cost:** A few more requests for such an overwrite. If they fail, Lance calls its outcome unknown.
