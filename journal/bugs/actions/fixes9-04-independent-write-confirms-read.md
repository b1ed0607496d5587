# An independent write confirmed an undecided read

**Found** by a model, testing the real system (fixes9/04). After the suspended transaction rolled back, an update saved its undone value. A regression.

**Cause.** A read that was valid only apart from the suspended transaction was confirmed permanently at the commit.

**Fix.** `ReadTracker` does not confirm such a read, so each later write validates it again.

**Test.** `EarlierReadTest.independentWriteConfirmsNoReadOfTheSuspendedTransaction`
