# A running service does not recreate MySQL's procedures

**Found by.** A model, as a remainder of [operator5/01](bug-operator5-01-dump-lacks-procedures.md). Another confirmed it by dropping the procedures, without a failover.

**Symptom.** If the database loses the `quorate_` procedures, as after a failover to a replica that was seeded without routines, global writes fail with `PROCEDURE quorate_insert_undo does not exist`.

**Cause.** Only `wrap` looks for missing routines.

**Open.** No fix was tried. The start of any instance creates them, and the running ones then work again.

**Test.** Expected to fail: `DatabaseMoveTest#runningInstanceCreatesMissingProceduresAgain`. It passes if a second instance starts after the first failure.
