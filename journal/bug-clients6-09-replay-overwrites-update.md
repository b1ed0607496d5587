# A replay overwrote a committed update

**Found by** a model, testing the real system (clients6/09).

**Symptom.** Under READ COMMITTED, a transaction read 100, waited for a writer that committed 150, and stored 101, by an upsert or beside `write_count = write_count + 1`. A plain assignment fails with 40001, as documented.

**Cause.** Only an update without any increment counted as an overwrite, whose earlier read a replay compares.

**Fix.** Any assignment of an update or an upsert counts, except increments and the server's current time beside one. Without that exception, a contended counter with a modification time would fail after each wait.
The first version exempted any value of a timestamp column, and so overwrote the expiry of a lease (fixes20/06).

**Cost.** Such a statement fails with 40001 if its row has changed since its read, even if the value does not come from that read, as in `n = n + excluded.n`
or a modification time that the application passes (fixes20/04): it has the form of the bug's statement. `incrementWithIndependentIntegerSucceeds` is expected to fail. That tester also found that the increments of `MERGE` failed, which is fixed.

**Test.** `ReplayedOverwriteTest`.
