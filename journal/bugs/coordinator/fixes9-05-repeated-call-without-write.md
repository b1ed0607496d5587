# A repeated call that writes once rolls back

**Found** by a model, testing the real system (fixes9/05). The callee's conditional update changed no row in the second execution, and the commit failed with `RECEIPT_MISMATCH`. A regression of fixes5/02 that loses no data.

**Cause.** Markers precede the first acquire, and count even if no branch of that execution is prepared.

**Fix.** A marker identifies its callee by 18 bits of that callee's execution, which its branch ids have too, instead of by its call. The home group ignores a marker unless a prepared branch has those bits.
A stored commit without `lists_executions` replays under the earlier rule.

**Cost.** Two callees of one caller share a marker id once in 262,144, which only unrelated callees did before. The shared marker counts if either writes.
Twenty transactions with 400 such callees each, of which about five should have had a shared id, all committed.

**Regression.** A model showed (fixes31/01) that the markers of a callee from an earlier, unreleased build were ignored, so that a repeated call committed twice.
The header's flag is now 2 or 3, which such a callee refuses (`TransactionContextTest.headersHaveFlagsThatACalleeWithEarlierMarkersRefuses`).

**Test.** `FollowUpKnownIssueTest.repeatedCallThatWritesOnceCommits`.
