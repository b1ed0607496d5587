# A repeated call that writes once rolls back (open)

**Found** by a model, testing the real system (fixes9/05). The callee's conditional update changed no row in the second execution, and the commit failed with `RECEIPT_MISMATCH`. A regression of fixes5/02 that loses no data.

**Cause.** Markers precede the first acquire, and count even if no branch of that execution is prepared.

**Not fixed; no fix was tried.** A marker's id does not identify the branches of its callee, so the home group cannot ignore it when they are read-only. The markers stay, because a repeated call commits twice without them.

Any narrower check is also unsafe without a new log field: each replica evaluates `matchesReceipts` while it applies the log, so a replica with the new rule
would commit a transaction that one with the old rule has reported as rolled back.

**Test.** `FollowUpKnownIssueTest.repeatedCallThatWritesOnceCommits`, expected to fail.
