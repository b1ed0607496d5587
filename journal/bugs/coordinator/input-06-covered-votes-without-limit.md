# Covered votes had no limit, and took quadratic time

**Found by** a model that tested the real system (input/06).

**Symptom.** 300,000 such votes for one transaction stalled every node for up to 21 s, also in its replay.

**Cause.** Each was logged, and searched and copied the earlier ones.

**Fix.** From format version 5 on, a participation keeps at most the 1,100 ended branches that a transaction can have, and a leader with a full log refuses such votes.

**Test.** `CoveredMemberTest.groupKeepsNoMoreEndedBranchesThanATransactionCanHave`.
