# `quorate migrate` released its fence while the server still ran the backfill

**Found by.** A model that tested release 0.4. A script turned a timeout into exit code 1. The backfill later copied a value that was undone.

**Cause.** Only the exit code decided whether a statement could still run.

**Fix.** `RunningStatements` waits for the work that began during the program and still runs at its end. It cannot tell the program's sessions from others, so after a success it ignores plain queries: a long report must not cause an outage. Locking every table instead was rejected, because that stalls local writes.

A backfill without `quorate migrate` still keeps an undone value. No wrapper code runs for it, and its write can go to any table, so no undo can notice it. Installing the write guard by default would reject the maintenance accounts of existing users, and exists only on PostgreSQL. A hash of the row's other columns would notice a copy within the row, but would park the undo after every harmless outside update too, and would miss a column that was just added. These options were judged on paper.

No exact undo exists. While `quantity = 7` is undecided, `SET depot = quantity` and `SET depot = 7` leave the same rows, but the rollback must give 10 for the first and 7 for the second. An `INSERT ... SELECT` into another table changes nothing that the undo reads. Only the database could stop that writer, by a guard or by the locks of prepared mode. `OutsideMigrationTest#backfillWithoutTheCommandKeepsNoUndoneValue` is expected to fail.

A later model tried a default guard that rejects outside writes only while an undo record exists, which would spare most maintenance jobs. It fails on paper: a job can read the 7, and write it as a constant after the undo has deleted the record. Only blocking the read prevents that, and no product has a trigger for reads.

**Test.** `OutsideMigrationTest#fenceRemainsWhileTheServerRunsAStatementOfTheProgram`.

**Cost.** An unrelated write that begins during the program and outlasts `--timeout` leaves the fence in place.
