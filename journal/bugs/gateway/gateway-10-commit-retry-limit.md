# commitRetryMs did not limit an unanswered commit

**Found by** a model that tested the real system (gateway/10).

**Symptom.** `OutcomeUnknownError` followed after 15 s for any setting.

**Cause.** Each attempt had a fixed timeout.

**Fix.** An attempt gets the remaining time, but at least 1 s. The join, the rollback and a branch's requests get the transaction's remaining time in the same way.

**Test.** `http.test.ts`: "commitRetryMs limits an attempt that gets no answer".

**Cost.** A commit that takes 10 to 15 s is now reported as unknown by default.
