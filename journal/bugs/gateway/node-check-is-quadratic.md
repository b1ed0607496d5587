# In Node.js, the check of an update of 1,000 rows took 0.7 s

**Found by** a model, testing the fixes for release 0.5. It is a regression of 53deb88c and 9daa5f67.

**Symptom.** The check blocked the event loop for about 700 ms.

**Cause.** It was CPU, and not round trips. For each locked row, the check visited every earlier read, and built its comparisons again: a million visits for 1,000 reads of one row each.
The index of 9daa5f67 covered only one large read, and only a key's first column. Separately, each row that the branch had changed itself took a round trip.

**Fix.** The check builds hash indexes of the locked rows, and visits each read once. One query classifies all row versions.

The table has the CPU milliseconds of Node.js in three alternating runs, and the round trips. The check ran alone against PostgreSQL over loopback, on 8 shared cores at a load average of about 45. It commits nothing, so no fsync is included.

| Before an update of 1,000 rows | Before 53deb88c | 53deb88c | e8a7e4c0 | Fixed | Round trips |
|---|---|---|---|---|---|
| 1,000 reads of one row | 210, 147, 182 | 350, 329, 368 | 703, 629, 921 | 5, 14, 9 | 2 |
| One read | 33, 26, 19 | 56, 65, 32 | 15, 11, 11 | 12, 30, 7 | 2 |
| One read, with the key (tenant, id) | 35, 21, 18 | 40, 25, 22 | 153, 128, 117 | 6, 19, 9 | 2 |
| One read, and an own update of all rows | 99, 56, 56 | 124, 96, 102 | 89, 48, 33 | 31, 9, 5 | 1,002, now 3 |
| One read, but 200 updates of one row | 59, 75, 36 | 48, 70, 65 | 47, 53, 71 | 90, 112, 76 | 400 |

The tester's pair of 39 and 695 ms did not appear in any one row, and its workload is not recorded.

**Test.** `conformance.test.ts`: "the check's queries and parser calls do not grow with the product of reads and rows".

**Cost.** About 0.2 ms for each update of one row after a read of 1,000. A first version allocated for each read row, and cost 0.4 ms. Changed rows are still compared with every later locking read.
