# Version columns

Status: current.

**Problem.** An undo restored the version column like any other, so the next writer issued the undone number again, and a save based on the
undone state passed its `WHERE version = ?`. With JPA at 44 requests/s on one row, 33 of 34 rolled-back writes survived.

**Decision.** An undo sets the version to the highest that the row has had, plus one.

| Option | Why not |
|---|---|
| Leave the version at its after value | A reader of the undone state holds exactly that number |
| Restore it, and remember the used numbers | The application computes the next number itself |
| Advance it only if the transaction changed it | A native update that omits the version is read and saved back just the same |
| Add one to the current value | A delete and a new insert lower the version, so the old numbers would return |

**The record names the column.** Phase two starts when the pool is wrapped, and JPA's metamodel exists only later, so a starting instance applies undos without
declarations. The cost is one key per written row, and that release 0.1 cannot read such a record. The applier's own declarations cover the records of 0.1.

**Highest means serial-number order.** A `short` version overflows from 32,767 to -32,768. The arithmetic maximum of those two, plus one, is the number just used.

**Versions are not compared.** The undo of a subclass row advances the root's version without the root's global lock. Taking that lock in phase one would
cost each secondary write a further key, only to detect an outside writer that changed nothing else.

**Reservations increment it.** Otherwise an entity save overwrites committed debits: five debits beside one save left 1,000,000 instead of 999,995.
The wrapper appends the increment to the statement, which costs no round trip. It does so under the write lock and outside global transactions too,
because the same statement would otherwise protect or not depending on the locks that its branch happened to hold. A deferred credit increments
when it is applied; its rollback has written nothing.

**A timestamp version refuses global writes, not startup.** No successor of a time is certainly unused, but the service may never write that entity in a global transaction.

**Undeclared versions are inferred by shape and name.** MyBatis users declare nothing, and had the original fault. The shape `SET c = ? WHERE c = ?` alone is also a
compare-and-set of a quantity or a status, which an undo must restore exactly, so the name must be conventional too. `c = c + 1` under another name, beside other assignments, is
ambiguous and refused. An instance infers only from statements that it has planned, so a declaration is still stronger.
The first attempt also took `SET version = 1 WHERE version = 0` for optimistic locking, which broke a retry of that constant transition after a rollback.

Inference was first on everywhere, and the trial at once found a wrong undo: `UPDATE device SET version = ? WHERE version = ?`, a firmware
update, rolled back to 5 instead of 3. It now needs a second assignment and a second equality, and is on only in the starter, whose users expect
versions to be found for them. The plain wrapper restores every undeclared column exactly. The refusal of other names became a warning, because it broke
released programs at run time. An undeclared version under another name, or on an instance that has not yet seen the update, stays outside the contract.

**The undone write is enough to infer from.** The second trial lost 34 of 99 when an instance undid `version = version + 1` before it had seen the column
compared. I meant to scan MyBatis's statements at startup, or to share inferences through the database. Neither is needed: a program with a write that does not advance the
version loses updates without any coordinator. So the increment alone now declares a column with a version's name. `revision` needs the comparison too,
because a document's revision counter must be restored exactly.

**Inference is gone: the service must say.** That argument lasted half an hour. A third trial rolled back `SET title = ?, version = version + 1` on a document whose
version points to a body row, and got a version without a body. It also found the opposite miss, an aggregate root whose only assignment is its version. The same
SQL text is optimistic locking in one program and business data in another, so every rule by shape and name gives a wrong result on one side. The name now only
decides that a statement is needed. The starter lists such columns at startup, which also turns a released program's change into a startup failure. The cost is one
property for a MyBatis service. A table that appears later has its updates of that column refused. A version under an unconventional name still gets only a warning.
