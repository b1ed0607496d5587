# Testing the completed refusals

105 cases ran against a coordinator process and real PostgreSQL, MariaDB and MySQL servers: checks as ORMs and people write them, `updated_at` triggers, and debits. Release 0.3 passed 96, and the new refusals only 60.
The checks in the forms that Hibernate generates for enums and bean validation passed throughout. No ORM itself ran.

| Find | Change |
|---|---|
| 19 ordinary checks were refused, such as `ends_at >= starts_at + interval '15 minutes'`, `age(birth_date) >= '18 years'`, and any clock check beside a `varchar` comparison | See below |
| `now() NOT BETWEEN starts_at AND ends_at` held now and in 100 years, but rejected the undo, as in release 0.3 | See below |
| 17 forms of `updated_at` triggers that release 0.3 accepts were refused: `GREATEST`, `CASE`, `SELECT INTO`, `TG_OP <> 'INSERT'` and others | `ClockAssignments` accepts a value that is the clock or the column's own value. Three forms that only fill a NULL need a declaration, because `paid_at` looks the same |
| Hasura's generated trigger, two forms of `RETURN OLD`, times in `DATE` and integer columns, and every SQLite trigger were refused, as in release 0.3 | Accepted. `OwnRowUpdate` translates a SQLite trigger into assignments |
| An undo advanced a `created_at` that an update trigger overwrites; release 0.3 refuses that table | Refused again. A name can withhold the exception, but never grants it |
| Each insert batch after a branch's first write took one more round trip: 13 for three batches, and 11 in release 0.3 | The publication check travels with the undo insert: 11 |
| A result column with the alias `oid` was taken for SQLite's row id | Accepted |
| A local transaction missed a first overload | [Mostly closed](../decisions/migrations/new-overloads.md) |

## Checks that depend on the time zone or the clock

Most refused checks were `STABLE` only through the time zone. Accepting only intervals without days would still refuse half of them, and a trial costs several round trips per write without fixing the undo's zone.
So the row image evaluates the check in the branch's session, and the undo record stores that zone, which pgJDBC reports without a round trip. Release 0.3 ignores the mark.
A combined debit has no mark, and a joint undo uses the first one. If instances differ in their zone, such an undo can still be parked.

`ClockCheck` requires each use of the clock to reach an inequality through monotonic operations. Each inequality then has, at any time, the result that it has now or in 100 years. The image evaluates all combinations of those two times,
so the Boolean structure needs no analysis. SQLite still evaluates only one future time; its checks were not tested for this.

## No find

- A debit that assigns an undeclared `updated_at` takes the write lock and logs the remedy. With `ON UPDATE` or `moddatetime` it stays a reservation.
- On a server with German messages, a write after `ADD COLUMN` fails in release 0.3 and now succeeds.
- The row id is found through aliases, subqueries and `WITH`. Its refusal in local queries is necessary, because they are what observes a changed id.
- Seven shapes of transactions, each local and global, take as many round trips on PostgreSQL as in release 0.3.
- The publication condition stays in single inserts. In pgbench (unlogged table, loopback, three shared cores, three runs) an insert took 41-52 µs without it, 41-44 µs with the condition for a database without publications, and 53-61 µs with the other.
