# A marker branch blocked unrelated readers

**Found** by a model, testing the real system (fixes9/01). Indexed reads of other tables waited, and transactions on different rows deadlocked. A regression of fixes5/02.

**Cause.** The acquire of a marker omitted `declares_marks`, so it matched every read by a mark.

**Fix.** It declares an empty set of marks.

**Test.** `MarkerBranchTest`
