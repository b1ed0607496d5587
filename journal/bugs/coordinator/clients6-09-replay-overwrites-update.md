# A replay overwrites a committed update (open)

**Found by** a model, testing the real system (clients6/09).

**Symptom.** Under READ COMMITTED, a transaction read 100, waited for a writer that committed 150, and stored 101, by an upsert or beside `write_count = write_count + 1`. A plain assignment fails with 40001, as documented.

**Cause.** Only an update without any increment counts as an overwrite, whose earlier read a replay compares.

**Failed attempt.** In 32e22e77, 6b628242 and b6b085f0, every assignment of an update, an upsert or a `MERGE` counted, except increments and the server's time beside one.
That closed the bug, but ordinary counters then failed with 40001 after a wait (fixes20/04): `n = n + 1, changed = ?` has the form of the bug's statement, and `n = n + excluded.n` is not recognized as an increment.
Exempting timestamp columns overwrote the expiry of a lease (fixes20/06). The change was undone, because the bare database permits this lost update too, and runs those counters.

**Test.** Three cases of `ReplayedOverwriteTest` are expected to fail. The others show the counters.
