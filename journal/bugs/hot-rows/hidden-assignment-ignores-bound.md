# Dynamic SQL and safe code ignored the bounds

**Found by** the model that fixed [counters-10](counters-10-uncaptured-addition.md), which left it open. A `DO` block took a balance to -40, and so did a trigger that was declared safe.

**Cause.** `UncapturedCounterCheck` saw only static text, and only that of code whose writes are collected. It did not see the text of a `DO` block at all.

| Option | Verdict |
|---|---|
| Refuse all dynamic SQL of a resource that has a reservable column | Rejected: audit triggers, reports and partition maintenance are ordinary, and a `CHECK` is no remedy for a table with a version |
| Look for a violation after the statement | Rejected on paper: it scans the table, cannot increment versions, and follows the change |
| **Search the string literals of the statement and of the code that it reaches** | Chosen |

**Fix.** Static code is checked whether or not it is declared safe, at the admission of every statement. `DynamicSql` searches the literals for an assignment, or for a computed column beside the name of the table or the column.
The text of MySQL's top-level `EXECUTE` is known, and gets the exact check.

**Test.** `HiddenAssignmentTest`, and `AdditionFormTest.dynamicSqlKeepsTheBound`.

**Cost.** No round trip. A `DO` block is refused if it only defines a routine with such an assignment, or updates a column of that name in another table and also mentions the reservable one.

**Open.** Names that come from a bound parameter or from a table are in no text. A safe trigger's assignment to `NEW` is not checked either, if the statement is an addition. `CounterKnownIssueTest` shows both.
