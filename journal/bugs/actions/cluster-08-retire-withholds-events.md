# Retiring a resource withholds its committed events

**Found by** a model, testing the real system. After `resources retire --discard-commands` and a restart, 0 of 2 committed events arrived.

**Cause.** The flag drops the deletions of committed undo records, and the relay took any record for an unsettled transaction.

**Fix.** `WithheldEvents` asks for the outcome of a transaction whose event is unsettled after 5 s, and releases the events of a commit. Refusing the flag for commits was rejected, because its purpose is a database that no longer exists.

**Still open.** After the outcome's retention, and for a discarded rollback, the key stays blocked until `quorate recover resolve`. The relay now warns about both.

**Test.** `OutboxTest.committedEventIsDeliveredAlthoughItsUndoRecordStays`.

**Cost.** One outcome query every 5 s for a transaction that has stored an event and is undecided for longer, with at most 64 in flight for each outbox.
