# A long timeout stopped the expiry of business keys

**Found by** a model that tested the real system (limits/03).

**Symptom.** One transaction with a timeout of an hour committed at once, and no key of its group expired for that hour.

**Cause.** A segment of outcomes was retained from its latest deadline, and segments expire in order.

**Fix.** From format version 5 on, it is retained from its latest decision, and while it has an undecided transaction. A transaction that really stays undecided for long still holds the later segments, and they then expire in one entry.

**Test.** `BusinessKeyTest.retentionStartsAtTheCommitAndNotAtTheDeadline`.

**Cost.** One lookup of a segment for each commit, and one pass over the transactions when a segment is due.
