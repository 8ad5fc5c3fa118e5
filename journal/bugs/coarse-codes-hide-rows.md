# Coarse codes hid the nearest rows and partitions

**Found.** A model testing searches found both. One outlier took recall@10 to 0.03 with all partitions of an `IVF_SQ` index. Far centroids took
it to 0.13 to 0.62 with `IVF_FLAT`, where pylance had 1.0.

**Cause.** Codes have one range for all values. When they were coarse, fixed limits ended the search: 32 batches of candidates, and 8 more
centroids than probes. The default probes also stopped growing, since they were judged by equal estimates.

**Fix.** Rows and centroids have their distances computed until the next estimate exceeds the k-th distance by 1.5 times the largest error seen. The limit on
batches applies only if no estimate has erred. The probes also grow while the last round holds one of the nearest rows by distance. Candidates that were dropped to
bound memory are listed again if the margin reaches them. A worst-case bound from the quantizer's step was not built: by calculation it covers most centroids of unclustered data.

Recall@10 of 40 queries on 20,000 vectors of 128 dimensions in 141 partitions, with `IVF_SQ`, L2 and the default probes. Each side trained its own index, once.

| Data | Recall before | After | Rows read before | After |
|---|---|---|---|---|
| 100 Gaussian clusters | 1.00 | 1.00 | 18 | 18 |
| Rank 12, with noise | 1.00 | 1.00 | 18 | 18 |
| Rank 8, one row of -9999 | 0.06 | 1.00 | 586 | 5,745 |
| 10 rows with a deviation of 300 | 0.85 | 1.00 | 714 | 2,073 |
| 8,000 near duplicates | 0.12 | 1.00 | 651 | 7,946 |
| 8,000 exact duplicates | 1.00 | 1.00 | 788 | 7,960 |
| Log-normal norms | 0.17 | 1.00 | 610 | 16,304 |

With `dot` and rows of very different norms, the default probes still miss rows (0.59 for the fourth line, and 1.00 with all partitions). A centroid says little about
the dot products of such a partition.

**Tests.** `cases/indexes/outlier_hides_nearest_rows.py`, `outlier_misorders_partitions.py`, `test_coarse_codes_hide_no_near_row` and
`far_centroid_does_not_change_the_order_of_the_others`.

**Cost.** The rows in the table. On a large table such a search can reach its timeout, which is an error.
