# An added group stopped the console's history

**Found by** a model that tested the real system (core/02).

**Symptom.** After `groups add`, no node recorded another sample, also after restarts.

**Cause.** The list of previous terms lacked the new group, and the exception ended the recorder's thread.

**Fix.** An unknown group has the previous term 0, and the thread survives a failed sample.

**Test.** `HistoryBuilderTest.historyContinuesAfterAGroupIsAdded`.
