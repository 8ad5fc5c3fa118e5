# Filters selected other rows than Lance's

**Found.** A model that compared `delete(where=)` with pylance and LanceDB found the first four. Another found the rest with a comparison over all types and literals.

| Filter | Pennon | Lance | Case in `cases/rows/` |
|---|---|---|---|
| `policy != '{"hold": true}'` on JSON | Compared with the normalized text | Refuses | `json_filter_deletes_excluded_row` |
| `DATE '2026-03-10 15:00:00'` | Kept the time | Takes the date | `date_literal_keeps_time_of_day` |
| A time with no offset, on a column with a zone | UTC | The column's zone | `zoned_filter_deletes_other_rows` |
| `"Author" != reviewer` | A string | A column in LanceDB | `quoted_column_deletes_all_rows` |
| A `DATE` on a column with a zone | UTC | UTC in a comparison, but not in every `BETWEEN` | |
| `TIMESTAMP` with nanoseconds, or a leap second | Exact | Truncates to its precision | |
| `9007199254740993.0` on integers | Exact | Rounds to a float64 | |
| A number near a tie of float32, or of float16 | Rounded once, or twice | Twice, or once | |
| `metadata.score IN (0.1)` on a struct's float32 or float16, found by a third model | Rounded to the field's type | Compares as float64 | `nested_float_list_deletes_other_rows` |
| A column named `current_date` | The column | The function | |

**Cause.** The filter had its own reading of each literal, and no test compared it with Lance's.

**Fix.** `filter/ambiguity.rs` refuses these, and names a spelling that means the same everywhere. Taking Lance's meaning would
silently change programs that follow the manual of 2dfe3a81. Only the rounding to float16 was corrected. `TIMESTAMP(9)` is now parsed.

A filter that Lance refuses keeps its documented meaning, such as a plain string for a time. On a column with a zone other than UTC, that string needs an offset too. `kind = "a"` stays a string, which pylance accepts and
LanceDB refuses. It is refused on the left of an operator, where a misspelled column is likelier than a string.

**Tests.** The five cases, and `test_filter_model.py`, which compares searches, counts and deletes on each type, as a column and as a field of a struct. It fails on 2dfe3a81 with its first seed,
and passed 40 seeds of 600 filters. The next section has the expected failures `lance_filter_on_two_lists_selects_nulls` and `json_infinity_differs_in_lance_scan`.

**Cost.** Those filters are refused.

## Not Pennon's

`NOT (z IN (1, 2)) OR NOT (z IN (3, 4))` also selects the nulls in pylance 15 and LanceDB 0.42, on a local dataset that Pennon never touched.
The result is that of a constant true, so the query planner has merged the disjoint lists. It runs in the client, where Pennon cannot correct it. Pennon's
own filters follow SQL here, and are not refused, since Lance's answer would delete rows that no reading of the filter selects.

A Lance scan prints a JSON `NaN` or infinity as `null`, and `1e400` is stored as an infinity. A fetch shows the number. Printing `null` was
[the earlier bug](json-infinity.md): updates and compaction write files from the same pages. A second form of the text would
add work to every fetch, and a client that writes back what it read would erase the number. So the difference stays, as docs/types.md says.
