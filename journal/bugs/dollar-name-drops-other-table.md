# A Lance client's name with `$` reaches another table

Found by a model testing the REST API. The bug is in the client, and no server can fix it. It is described in `docs/engines.md`.

## Symptom

pylance 15 inserts into and drops table `b` of namespace `a` when it is given the absent table `["a$b"]`.

## Cause

It joins an id with `$` and does not check the parts. A mock server recorded the same request line, headers
and body for `["a$b"]` and `["a", "b"]`: `POST /v1/table/a%24b/drop?delimiter=%24`. The same holds for `insert`.
Lance's source at v15.0.0 agrees: `drop` has an empty body, that of `insert` holds only rows, and every
header is computed from the joined id or the caller's context. The client joins the parts in `object_id_str` of `lance-namespace-impls`, before it encodes the path. No server can tell them apart. Lance's development branch refuses such a part in the client.

## Options

| Option | Why not |
|---|---|
| Refuse a request with a delimiter and no `id` in its body | pylance 15 could not drop, insert into or list the versions of any table in a namespace |
| Remember a refused `describe` of the name | A client need not send one, and it would block the real table for other clients |

## Tests

The case `dollar_name_drops_other_table` is an expected failure until pylance checks the parts.
