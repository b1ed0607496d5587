# An upsert evaluated its side effects twice

**Found by** a model, testing the real system. It stored 2 instead of 1. The fix in `journal/bugs/jdbc/K31-upsert-deadlocks.md` had caused it.

**Cause.** An upsert that writes before its lookup runs again if its guard fails. The check for side effects saw only the inserted values, but MariaDB also evaluates
defaults and the conflict clause. It also missed a statement that both sets and reads `LAST_INSERT_ID`.

**Fix.** The check covers all three. An upsert of up to 100 rows with side effects also skips the attempt that fails for a repeated key.

**Test.** `UpsertEvaluationTest#unreplayableTransactionEvaluatesSideEffectsOnce`.
