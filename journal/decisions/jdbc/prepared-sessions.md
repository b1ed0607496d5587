# The session of a prepared branch

Status: current.

## The problem

Prepared mode was a second JDBC proxy that nobody had compared with the driver or with undo mode. Models that tested release 0.4 found over twenty differences, and most lost data without a fault.
They had three causes: local transactions shared one session without exclusion, the proxy knew nothing about a statement, and it returned a session to its pool in whatever state it had.

## Decisions

**One suite for all modes.** `servers/conformance` runs each scenario on the bare driver, in undo mode and in prepared mode, on PostgreSQL and MySQL. On release 0.4, only its runs in prepared mode failed.

**A scanner, not a parser.** Undo mode's rule is that a local transaction that tried to write and does not commit rolls the global one back, while reads may fail. That needs to know what a write is.

| Option | Verdict |
|---|---|
| Every failure and rollback counts | Rejected. A caught `EmptyResultDataAccessException` rolls a read-only Spring transaction back, which is ordinary use |
| Ask the server | Only PostgreSQL can answer, and not in an aborted transaction. It decides the rollback after an unknown routine |
| Undo mode's parser | It is in the other module, and refuses the SQL for which this mode exists |
| **Keywords and a list of harmless functions** | Chosen. Anything else is unknown, and counts as a write. It misses a view that calls a writing function; the prepare does not depend on it |

**One owner at a time.** A local transaction owns the session from its first statement that locks, writes or sets a savepoint. Others wait, or are refused on the owner's thread, where the wait could never end.
Ownership from the first statement of any kind would be simpler, but a `@Transactional` method that reads and then waits for parallel tasks would always time out.
An isolation level that protects plain reads owns from the first one, because the database detects no conflict within one session.

**Close a session whose state is unknown.** Letting the application's cleanup run after a failure would keep the connection for an unbounded time. `DISCARD ALL` and `COM_RESET_CONNECTION` also drop what the pool has set.
A branch that ends normally after its connections have closed keeps its session, as the bare pool would.

## Costs

A branch of one statement has the same round trips as before, 4 on PostgreSQL and 8 on MySQL. Each further write in autocommit mode has one fewer, and each commit of phase two has one more.
The files `journal/bugs/jdbc/prepared-*.md` list the other costs. None was timed.
