# Capturing exactly the rows that a statement changes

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
