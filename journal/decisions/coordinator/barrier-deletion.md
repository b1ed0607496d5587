# Deleting the barriers of dead instances

Status: current.

**Problem.** A barrier was deleted only when its branch voted. A killed instance left one row for each open branch for ever: 100 after
one abort in an outside check. Age alone is no criterion, because a paused instance looks the same, and its late commit would never be undone.

| Option | Judgement |
|---|---|
| A command, for an operator who knows that the old processes are gone | Nothing checks that claim |
| The instance checks its own clock before it commits | It can pause after the check, and a suspended virtual machine's clocks stop |
| Delete after a restart of the database | Rare, and a pooler keeps connections across it |
| The undo insert reads a low-water mark | Needs no clock, but REPEATABLE READ hides a new mark, so it needs a shared lock on one row in every branch |
| The undo insert compares a deadline with the database's clock | Chosen |

Server CPU for one prepared insert, in µs; three alternating rounds of 20,000 in one transaction, on a busy machine:

| | Constant expression | Deadline | Mark with a shared lock |
|---|---|---|---|
| PostgreSQL | 24.0, 22.5, 23.0 | 25.0, 23.0, 21.0 | 28.0, 27.5, 26.0 |
| MariaDB | 23.5, 17.5, 18.5 | 21.5, 21.5, 25.5 | 35.0, 44.0, 37.0 |

This understates the mark's cost, since one transaction takes the lock only once and shares it with nobody.

A branch computes its deadline before its first request, as the database's time plus the longest transaction timeout, an hour. A deadline computed at
the commit would be too late after a pause. An instance lists the barriers, and deletes that list two hours later by both the database's clock and its own
monotonic one. So the rows need no timestamp, and those of the first release are covered. Its clients have no deadline, so none may stay paused for two hours across the upgrade.

The barrier of an applied record must outlive its order. Deletion therefore waits until the leader has no old or inherited order.

The costs: a database whose instances all live under two hours keeps its barriers, and safety now assumes that no clock steps by an hour during such a pause.

This design was later removed, because of that assumption; see `journal/bugs/undo/k61-rows-of-killed-instances.md`.
