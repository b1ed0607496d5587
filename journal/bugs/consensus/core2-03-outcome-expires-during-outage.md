# An outcome expired during an outage

**Found by** a model that tested the real system (core2/03).

**Symptom.** After an outage longer than `outcome_retention`, the first query of an unknown outcome answered `EXPIRED`.

**Cause.** The retention ran in group time, which continues without a majority.

**Fix.** While a group retains outcomes, its leader appends a command every 5 s. A gap of over 6 s between commands is an outage, and extends every retention by its length.
Counting from the saved decision would have missed an outage just after it, and counting from each election would never expire under frequent elections.

**Cost.** One small entry per 5 s in an idle group, until its last outcome has expired.

**Test.** `DecisionTest.outageDoesNotCountTowardTheRetention`.
