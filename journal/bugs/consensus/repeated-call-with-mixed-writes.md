# A repeated call committed twice if only its first execution wrote behind `getHeaderValue()`

**Found by** a model, as a variation of [core6/02](../hot-rows/core6-02-repeated-callee-with-plain-header.md). Another saw it in 33 of 4,000 random call trees on the real system.

**Symptom.** The first execution wrote only in callees without a receipt, and the second only in counted branches. Both committed.

**Cause.** The first left a marker, but the home group compared markers only with each other. It did not know which execution's receipt had arrived.

**Fix.** A receipt lists each execution that has called `getHeaderValue()`, its own or a callee's, and the commit request has all of them. One bit of a marker says that its call has a receipt.
Such a marker must be in the list. The receipt of a discarded execution takes those of its callees with it, so markers for further callers are redundant, and were removed.

| Rejected by reasoning | Why |
|---|---|
| List the executions that wrote | Every transaction with calls pays, and 1,000 calls exceed a header limit of 8 KiB |
| A sum or a Bloom filter of the executions | The home group does not know the ones whose callees wrote nothing, and a full filter misses repetitions |
| Check at the leader, without the log | A scan can add members after the commit request |

**Cost.** One field each in the commit request, the log and the snapshot, and 12 bytes of receipt for each listed execution; the limit is 10,000. Other transactions are unchanged.
Markers confuse two calls once in 33 million instead of 67 million. A write behind a plain header now rolls back like a counted one if its execution's receipt is discarded, or was created before the header.

Of the same 4,000 call trees, those 33 now roll back, and all 1,705 without a repetition commit. 26 in which only the discarded execution wrote, behind a plain header, roll back too.

**Stored logs.** The first version checked every commit with `receipted_branch_count`, which releases 0.1 and 0.2 never wrote. But builds since then did, and a model showed (fixes27/01) that 8 to 13 of their 20 commits with markers
replayed as rollbacks. The check now needs the flag `lists_executions` in the commit, which those logs lack.

**Tests.** `RepeatedCallTest.executionsThatWriteOnlyWithoutAndOnlyWithAReceiptRollBack*` and `relaysUpToTheBranchLimitCommit`; `ReceiptTest.markerIsVerifiedAtTheLastVoteAfterFailover`.

**Closed** in release 0.4 by `journal/decisions/coordinator/mandatory-receipts.md`.
