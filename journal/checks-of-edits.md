# Checks of edits and of adopted tables

A tester who wrote none of them ran real processes on a heavily loaded machine, and compared every answer with a model.

## Found

| Bug | Cause | State | Case |
|---|---|---|---|
| Rows expired after `set_ttl(None)` had returned and a `latest` read had found them, in 3 of 7 trials with a link delay of 400 ms | Only the node checked the setting, before it sent the commit | Fixed: the commit names its setting in a transaction property, which the catalog checks when it applies it | `expiry_lands_after_ttl_has_ended` |
| A handle that had created a table through its URI could not commit again | Version 1 got row ids, and the reply to a PUT cannot make Lance load them | Fixed: such a table gets them at 32 fragments | `handle_that_creates_by_uri_cannot_commit` |
| pylance 14 answered wrongly on tables with its defaults | [Its bugs with stable row ids](bugs/row-ids-expose-old-lance.md) | Fixed | `*_table_exposes_old_lance_index_bugs` |
| Lance 14 cannot write a converted table with its own `ZONEMAP` or `BLOOMFILTER` | The conversion sets the writer flag that Lance 15 requires | Documented | |
| The restore of a version from before the registration removes the key that the call declared | That version's schema has none | Documented | |
| Adopted rows have 1 as their creation version | No lineage was recorded | Documented | |

## What passed

| Check | Extent |
|---|---|
| 30 writers of increments, updates, upserts and deletes on 40 keys, beside `delete(where=)` and a time to live on the columns that they change. Writes were cancelled, repeated with their ids, sent twice at once, or overflowed. Nodes and leaders were killed, paused and cut off, and the store failed. Every version of those keys was compared with the acknowledged write of that number, and the other rows at the end | Five runs on registered tables, with 46,929 versions and 55 faults. Three had 20,000 rows. Two had 2.6 million, in shards and with two steps to a filter. The first three checked for expiry only every 50 s. The last two, after the fixes, did so every second, and expired 175 of the edited rows |
| Random histories of pylance 15 before and after a conversion: appends, deletes, whole and partial `merge_insert`, compactions, index optimization, restores, native writes, and a deregistration. Each step checked scans, saved `_rowid`s, `take`, `get` and nine index types | 61 histories, a third converted by the later commit. 8 more had row ids above 2^54, and 12 more stopped at the removed key above |
| A handle from before the conversion, and one from before `add_columns` and a backfill | 18 and 10 operations. Each landed correctly or conflicted |
| `add_columns` of 16 unusual fields, in three file formats | On format 2.0, pylance cannot compact a table with a null struct |
| A time to live on four timestamp types, integers, nulls and NaN, and across a restore from the archive | One run |
| Three updates of 120 MB in several segments, beside increments of their rows | One run |
| Four concurrent creates of one name by pylance, LanceDB and the native client | 40 names. The table had exactly the acknowledged rows |
| A drop, a deregistration or a kill of all cache nodes as soon as a new table is visible | 66 creates, 57 of which had not returned yet |
| LanceDB 0.42 writing beside the indexer's BTREE | One run |

## Leads

- A client that drops or deregisters the table that it declared when its create fails would remove the table of a concurrent create. pylance and LanceDB did not. Spark and Ray were not run.
- The same client's `retention_s` applies to the second, plain `declare`.
- A recovery that loses a conversion or a change of the time to live.
- A cast of the time column, as from a date to an integer, changes what its values mean.
- Lance 13 and older on converted tables, JSON indexes, row ids above 2^53 in JSON, and key shards.
- Why only 8 filtered deletes finished in one run of 80 s on the large table, and 101 in the other of 70 s.
