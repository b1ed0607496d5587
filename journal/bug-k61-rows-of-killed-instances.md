# Rows of killed instances accumulated

**Found by.** A model, reading the code (K61); another saw them after a fault run.

**Symptom.** Barriers stayed for good if no instance lived for two hours. So did the `RUNNING` record of an instance that died in a try.

**Cause.** `BarrierExpiry` keeps its list in one process.

**Fix.** Partial. Each new instance stores the database's day in the sequence number of undated barriers, and deletes those of over a week.
Only one clock measures that, so safety assumes that it is never a week off.

A `RUNNING` record stays. Its instance may be paused just before the remote call, which nothing in the store can fence, and up to any
deletion that run is identical to one in which it is dead. Deleting the record could therefore lose a cancel. Keeping it costs one row, and
25 cancels in the first year.

**Test.** `BarrierExpiryTest#newInstanceDeletesBarriersThatWereDatedOverAWeekAgo`.
