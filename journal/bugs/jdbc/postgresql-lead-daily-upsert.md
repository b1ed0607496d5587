# An upsert keyed by the truncated time always failed on a conflict

**Found by** a model, testing the real system.

**Symptom.** With `date_trunc('day', now())` as the key, every conflict gave 40001, also outside a global transaction.

**Cause.** The lookup did not evaluate that expression.

**Fix.** It is looked up like `CURRENT_DATE`. With any other expression, a branch gets 0A000 and a local write runs uncaptured.

**Test.** `InsertCapturePropertyTest.upsertFindsConflictOnTruncatedCurrentTime`.
