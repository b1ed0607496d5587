# `node add` waited for five minutes beside a repair

**Found by** a model, and listed as a known issue.

**Symptom.** A node failed during `node add`, and the command waited for its step's timeout although the cluster was healthy.

**Cause.** The command planned once. If the repair removed another member of a group, the leader refused the planned removal for good, because too few voters would remain.

**Fix.** After each second that a step is pending, the command compares the group's other members with its plan, and plans again if they differ. That covers `add`, `rebalance`, `remove` and `replace`.

**Cost.** One status per second while a step is pending. A command still waits for a planned member that is down.

**Test.** `MembershipTest.additionPlansAgainAfterAnotherChangeOfItsGroup` makes the repair's change by hand. The race with the real repair was not reproduced.
