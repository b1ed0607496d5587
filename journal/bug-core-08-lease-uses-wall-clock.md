# Callback leases compared the wall clocks of two instances

**Found by.** A model, reading the code; another reproduced it (core/08).

**Symptom.** With the holder's clock 60 s behind, a second instance ran the same confirm at once. With it an hour ahead, a crash blocked the
order for an hour.

**Cause.** The holder stored an expiry by its clock, and others compared it with theirs.

**Fix.** `LeaseTimer` measures a lease on the reader's monotonic clock, from when it first read that version of the record. So an instance
that starts after a crash waits one whole lease. Repeated cancels are scheduled by the database's clock.

The database's clock alone would not do for leases, because SQLite's is that of each process.

**Test.** `TccParticipantTest#leaseDoesNotDependOnTheClockOfItsHolder`.

**Still open.** If no instance lives for a whole lease, none sees it expire. A shorter life cannot measure it without a shared clock, and the test above requires
that the same stored record counts as leased. `KnownIssueTest#expiredLeaseEndsInAnInstanceThatRunsForLessThanALease` is expected to fail.
