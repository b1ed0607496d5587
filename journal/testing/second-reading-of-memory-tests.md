# Second reading of `MemoryBudgetTest` and the script of input/02

A model that wrote neither change read both.

## `backlogOfOneDatabaseLeavesMemoryForTheOthers` at b52d08cb: it proved less, and is repaired

The test required that a backlog may fill over 80% of the budget. Since [the histories' memory is reserved](../bugs/coordinator/histories-fill-the-reserve.md), it stops at 76.1%, and 9.4% more are reserved. So the former assertion cannot stay.

The new one adds the reservation to the used memory. But the code under test reports that reservation, and nothing limited it. A reservation that was far too large would have stopped every backlog early, and passed.
The test now also limits it to the documented three sixteenths. What it no longer requires is the fix's recorded cost. Its other assertions are unchanged.

## input/02 with a sender that starts again: it is as strict

The sender repeats its requests at most twice if its connection closes. This verdict comes from reading, and not from a run against the bug.

- The attempt that reports `READY` has queued the same 12 requests of 100,000 amounts. It uses new keys, so the waiters of an earlier attempt can only add to the move.
- The checks are unchanged: no node exits, the resource keeps a group, and no group pauses for over 5 s. The probe starts before the sender, so it covers the repeated attempts too.
- A closed connection was never a verdict. It ended the script before its move.

The copy no longer shows that one such request can cost a busy leader its term, so the known issues list that.
