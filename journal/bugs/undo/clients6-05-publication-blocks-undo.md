# A publication made the undo of an insert fail forever

**Found by.** A model, testing the real system (clients6/05).

**Symptom.** A rolled-back row stayed in a published PostgreSQL table without a replica identity, or with a row filter on another column.

**Cause.** The server rejects every delete from such a table, and the wrapper checked only the privilege.

**Fix.** The insert is refused, and the check of a database lists the table. The rule also covers partitions and column lists. Like a privilege, a new publication is noticed within 10 s.
An undo that is pending by then is repeated until the table has a suitable `REPLICA IDENTITY`.

**Rejected.** A trial of the undo, which the account of an append-only service cannot run.

**Test.** `RejectedUndoTest#insertIsRefusedIfAPublicationForbidsItsDelete`.

The open cases are decided in [rejected-undos.md](../../decisions/undo/rejected-undos.md).
