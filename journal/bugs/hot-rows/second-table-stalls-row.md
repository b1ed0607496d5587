# On MySQL, the first write of a second table stalled a hot row

**Found by** a model that [tested the wrapper's optimizations](../../testing/testing-wrapper-optimizations.md). Debits took up to 14 s.

**Cause.** Under REPEATABLE READ, an open transaction loads the definition for a new probe on another connection. Phase two was waiting for the transaction's row, and the row's other waiters had the pool.

**Fix.** If phase two's connection does not become free within 50 ms, the branch rolls back, creates the probe on its own connection and replays.

**Test.** `SecondTableProbeTest`. The load that showed the bug was not repeated.

**Cost.** At most one replay for each table and physical connection.

**Open.** A transaction that has run a query still waits. Its replay would read the hot row again, and turn a stall into a 40001.
