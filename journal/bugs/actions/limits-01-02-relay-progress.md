# Blocked or failing events delay all other keys

**Found by** a model, testing the real system. With a backlog behind one blocked call, 0 of 20 other events arrived in 41 s. With 20,000 failing events, healthy ones took 38 s.

**Cause.** All keys shared the limits of pending events, the workers, the throttle for outages and one pass over the table.

**Fix.** See [relay-scheduling.md](../../decisions/actions/relay-scheduling.md).

**Test.** `OutboxTest.backlogOfBlockedCallsDelaysNoOtherKey`, `backlogOfFailingEventsDelaysNoOtherKey` and `refusedEventFailsNoOtherEventOfItsBatch`.

**Cost.** No statement is added while the table fits one page and nothing fails. See the decision for a backlog.
