# A prefiltered Boolean text search is wrong

**Symptom.** A model found it. With one unindexed row, `apple & grape` through `to_lance()` found 0 of 34 rows [`boolean_text_search_is_wrong_until_indexed`]. A boosted query was wrong in 2 of 10 runs, and
a Boolean query of two columns in 10 of 10, also with every row indexed.

**Cause.** In pylance 15.0.0, also on a local table. It needs a prefilter that uses a scalar index and a recheck. The clauses seem to share one stream of its rows.

**Fix.** The dataset of `to_lance()`, and its `checkout_version`, set `use_scalar_index=False` for those queries. That was right in 10 of 10 runs of each.

**Cost.** The prefilter of such a query scans its columns. **Still open** for a dataset that pylance opens itself, or a pickled copy [`stock_boolean_text_search_loses_rows`]: the plan is made in the client, and the gateway sees only reads of files.
