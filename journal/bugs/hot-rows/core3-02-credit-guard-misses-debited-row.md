# A guarded credit skipped a row because of an undone debit

**Found by** a model, testing the real system.

**Symptom.** 110 instead of 115.

**Cause.** Every addition had the exemption of a debit.

**Fix.** An execution that is no reservation, and selects by the counter, depends on debits.

**Test.** `UndoneDebitTest.creditWithMinimumGuardWaitsForRowThatDebitHides`.
