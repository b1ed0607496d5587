# The histories grew into the memory that backlogs had left

**Found by** a model that tested the real system (tester-core/02). It was a regression of the history of V11.

**Symptom.** Nine databases were down until their branches were refused. Checkouts of the others then filled the budget, and an idle cluster refused every begin.

**Cause.** Three histories may each use a sixteenth of the budget. They start empty, nothing refuses their growth, and they never shrink.

**Fix.** The limits on backlogs and on long-lived state count what the histories can still grow by.
Evicting them instead would make reads stale throughout an outage. Charging the full size as used memory was tried first, and made the metric report memory that nothing held.

**Test.** `MemoryBudgetTest.backlogLeavesTheMemoryOfEmptyHistoriesFree`. `backlogOfOneDatabaseLeavesMemoryForTheOthers` now counts that reservation toward its 80%.

**Cost.** While the histories are empty, a backlog stops at the size that it would reach with full ones. That is up to three sixteenths of the budget earlier.
