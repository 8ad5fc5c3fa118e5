# No uncached row of a legacy table could be fetched after the drop of a list

**Found by:** a model comparing `get` with scans.

**Symptom:** `get` and `take` failed with `Internal` after a list column was dropped, or its element was cast.

**Cause:** A file is read with its dropped fields, which get placeholder names. Lance's legacy reader names every element of a list `item`, and refused the batch.

**Fix:** A dropped element gets that name, and is nullable.

**Tests:** The case `legacy_dropped_list_breaks_fetches`.

**Cost:** None. Names are not part of a page's key.
