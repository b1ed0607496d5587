# Callback leases compared the wall clocks of two instances

**Found by.** A model, reading the code; another reproduced it (core/08).

**Symptom.** With the holder's clock 60 s behind, a second instance ran the same confirm at once. With it an hour ahead, a crash blocked the
order for an hour.

**Cause.** The holder stored an expiry by its clock, and others compared it with theirs.

**Fix.** `LeaseTimer` measures a lease on the reader's monotonic clock, from when it first read that version of the record. So an instance
that starts after a crash waits one whole lease. Repeated cancels are scheduled by the database's clock.

The database's clock alone would not do for leases, because SQLite's is that of each process.

**Test.** `TccParticipantTest#leaseDoesNotDependOnTheClockOfItsHolder`.

**Follow-up.** If no instance lived for a whole lease, none saw it expire; a model found that by reading the fix. Readers now add their measurements to the record,
as a negative `lease_expiry_ms`, so no table changes. A measurement covers one version and is stored by compare-and-set, so the sum never exceeds the real time.
The cost is up to four updates a second of a record whose lease another instance waits for. A failed callback releases a lease that was measured meanwhile.

The expected failure had required that `lease_expiry_ms = 1` counts as expired, and the test above requires the opposite. Its replacements are
`leaseExpiresAmongInstancesThatEachReadItForLessThanALease` and `failedCallbackReleasesALeaseThatAnotherInstanceHasMeasured`.
