# Another tenant paid

The round trips were later [removed](../../decisions/jdbc/predicted-namespace.md).

**Found by.** A model, testing the running system.

**Symptom.** With a pool that selects a schema on each borrow, combined debits, and undos (suspected/02), changed another tenant's row.

**Cause.** Every connection was assumed to have the namespace of the pool's first.

**Fix.** Each borrow reads it. A logical connection keeps its first namespace on later physical ones, and fails with 08003 once a connection
with session state is lost. On MariaDB and MySQL the same query refuses another `sql_mode`.

The cost is a round trip per borrow: two for a branch that starts with a write, because it returns the connection while it asks for locks.
The drivers' cached values miss a `USE` or `SET` by SQL. Planning with the default and correcting it later would take locks in the wrong
schema.

**Test.** `TenantPoolTest`. On bee8636 its random transactions failed on MariaDB and MySQL; in that run they missed PostgreSQL's case, which
needs two debits to combine.
