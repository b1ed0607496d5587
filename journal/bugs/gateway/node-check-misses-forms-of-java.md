# In Node.js, forms of an update that Java checks were lost

**Found by** a model, comparing the two checks. Tests then reproduced the groups below.

**Symptom.** An update under a lock of the application overwrote another transaction's value.

| Form | Fix |
|---|---|
| An upsert with several rows, an alias, a cast, `ON CONSTRAINT`, or no column list | Each row's key becomes an untyped parameter. The catalog supplies the missing names |
| A date or an enum, as the key or the value | They are compared until the branch changes a setting or calls an unknown function, which could change their text |
| A subquery or an unknown function in `SET` | Only the condition is evaluated twice, so only that must be stable |
| A rollback to a savepoint | Reads before the first use of that name stay |
| An own write of another column, between the foreign commit and the update | The row's version is the branch's. The change is foreign if no `SET` since the read names the column or a key, no other kind of write has run, no written table has a trigger or a rule, and no foreign key cascades into the column |

**Tests.** `conformance.test.ts`: "a stale value is not replaced", "an update loses nothing", and the four tests after "a query's own parser does not change the check".

**Cost.** Two round trips for these forms, and one more for the last if a value differs. By reading, an update fails in every retry if a function behind a view or an operator has changed that value in a query of the same branch.

**Two regressions of the first version**, which a model found: comparing timestamps failed each update that sets a modification time beside a change of another column, so they are skipped again. And the check locked an upsert's rows in heap order, which deadlocked with sorted updates, so it now locks them in the upsert's order ("the check locks the rows of an upsert in their order").
By reading, existing rows are still locked before the upsert inserts its new ones, in Java too, which can deadlock with a sorted writer of both.

**Open.** A second read without a lock still replaces the first, by [design](../../decisions/jdbc/prepared-lost-updates.md#the-check-in-nodejs). A table without a unique key is not checked.
