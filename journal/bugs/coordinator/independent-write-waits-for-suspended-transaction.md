# An independent write waited for its suspended transaction

**Found by** a model, reading the fix of fixes6/04.

**Symptom.** An earlier query matched a suspended transaction and another undecided one. The write took the whole lock wait timeout, although the other one committed after 300 ms.

**Cause.** The wait at the coordinator includes the suspended transaction, which cannot end. Only a check, which does not wait, can ignore it.

**Fix.** `GlobalWait` releases the connection and repeats that check every 20 ms until the other writers are decided. What counts as valid is unchanged.

**Second fix.** With two suspended transactions, each key is checked by itself, and must be valid as one of them.

**Limit.** A key that both hold, as that of a scan, waits as before: a check names one transaction, and its reply is the same whether the other holder is suspended or a stranger. The deadlock detector does not see the repeated check, so a cycle through it ends by the lock wait timeout.

**Test.** `EarlierReadTest.independentWriteWaitsOnlyForWritersThatAreNotSuspended`. `independentWriteIgnoresTwoSuspendedWriters` has the second fix. `independentWriteIgnoresTwoSuspendedWritersOfAScan` shows the limit, and is expected to fail.
