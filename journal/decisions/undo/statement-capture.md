# Capturing exactly the rows that a statement changes

Status: current.

**Problem.** Most reports against comparable systems are undo records that are silently wrong: a
phantom between the image query and the write, a LIMIT that picks other rows the second time, an
upsert taken for an insert.

## Parsing

The design named JSqlParser. The wrapper needs clause boundaries and a few expression shapes, and
must send everything else as it was written. So it has a lexer and splits at top-level keywords.
The comparison was made after that choice:

| | JSqlParser 5.4 | Clause splitter |
|---|---|---|
| 18 statements chosen for dialect-specific syntax | rejects 10, among them `INSERT OR IGNORE`, `LOCK IN SHARE MODE`, `GLOB` and the `??` operator | expressions are opaque, so operators do not matter |
| A keyed UPDATE, best of four rounds on a busy machine | 39 µs, and still warming up | 4.3 µs |

The price is about 1,500 lines of our own, and the lexer must agree with each server on where
strings and comments end.

## Capture

| Option | Outcome |
|---|---|
| Temporary triggers on SQLite | Exact, but a mechanism that the servers lack, so SQLite's tests would prove nothing about them. Not built |
| Compare the update count with the captured rows | Equal counts do not prove equal rows under LIMIT or a subquery, and drivers count differently. Not built |
| Rely on RETURNING | It gives no before image, and MySQL has none |
| **Lock the rows, then confine the statement to their keys** | Chosen. A phantom is not written, as if it were inserted later |

A statement whose keys all exist runs unmodified. After images are computed for `column = ?` and
`column = column ± ?` when the codec is certain, which makes a keyed update four round trips without
RETURNING. A cascade is captured by reading the descendants before and after.

An upsert looks up its conflicting rows first. If there are none, it is sent as a plain INSERT: a
row that appears in between then causes a duplicate key and a retry, not an update without a before
image. That replaced three dialect-specific ways of asking "was it inserted?". It costs two round
trips per row.

Images are `SELECT *`, because an explicit list would silently drop a newly added column from a
deleted row.

## Undo

Undo verifies all changes in memory before it writes. Verifying statement by statement would report
false conflicts, because the undo's own triggers and cascades change rows that come later.

## What was missed

- SQLite matches a foreign key with the *parent's* affinity and collation. The lookup of children
  used the child's, so a child that stored `'2'` for parent `2` was cascaded without an image. A
  test with a typeless column found it.
- Connector/J refuses `executeQuery` for a write with RETURNING, which stopped commit clean-up on
  MariaDB with that driver.
- `SELECT restock()` counted as a read. Calls of stored functions that may write are now refused.
  A call hidden in a view or a column default is still not seen.

## One statement, with lookups around it

Release 0.1.0 split a multi-row upsert, and on MySQL a multi-row insert, into one statement per row. That changed
`LAST_INSERT_ID()`, gave each row its own `NOW()`, took three round trips per row, and could not serve a source query. A third
of Hibernate's common operations were refused, most of them for a table without a key.

Every plan now has one shape: lock and read a scope, run the statement once, read again, and **prove that the statement stayed
in the scope**. A failed proof rolls back and repeats the attempt.

| Statement | Scope | Proof |
|---|---|---|
| Insert without `RETURNING` | The proposed unique values, or the keys from the first generated one | As many new rows as the update count |
| Upsert | The conflicts on every unique key, also for a source query, which runs twice | A guard in the conflict clause that raises an error for an unlocked row |
| `MERGE` | The join of target and source | That guard as a first `WHEN` clause; moved `ctid`s give the number of inserts |
| Several tables | Each table's rows of the join | The statement is confined to their keys |
| Table without a key | The values of the unassigned columns | It is confined to them, and the row counts agree |

| Rejected | Reason |
|---|---|
| Verifying a MySQL upsert by its count alone | An unchanged row counts 1, like an insert. Under READ COMMITTED the undo would delete a row that another transaction had just inserted |
| `xmax = 0` in PostgreSQL's `RETURNING` | Partitioned tables do not return system columns other than `tableoid` and `ctid` |
| A user variable around each key expression | Deprecated, and it adds a warning to the application's statement |
| A temporary table for the source query | It needs a privilege, and the conflict clause can name the query's columns |
| Finding a `UUID()` key by comparing the table before and after | Linear in the table. The key is evaluated first and bound instead |
| Undoing the net count of equal keyless rows | A child that is deleted and inserted again nets to zero, but must be absent while its parent is replaced |

The first guard failed when two rows of one upsert had the same key, which `RandomTransactionTest` found: a row that the statement
has inserted is not among the locked ones. MariaDB, MySQL and SQLite now repeat such a statement without the guard where gap locks
make it redundant, and row by row elsewhere.

A plain read after an insert would have fixed the transaction's snapshot earlier than the application expects, so the lookups
lock. The exceptions are keyless tables and keys that a source query generates, where a locking read would block all inserts.
