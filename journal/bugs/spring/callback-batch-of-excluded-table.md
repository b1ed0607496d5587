# A callback's MyBatis batch was refused for an excluded table

**Found** by a model, testing the real system (spring/11). The same write succeeded in a simple session.

**Cause.** [The check of batch sessions](starter-02-jpa-write-in-callback.md) did not look at the statement. The wrapper needs no scope for an excluded table, because no global transaction can write it.

**Fix.** Before it refuses, the plugin asks the connection's planner whether the statement writes only excluded tables. Running the statement at once, so that the wrapper decides, was rejected: it would precede the session's buffered writes.

**Not changed.** A batch on a database without the wrapper is still refused in a callback, because a router of the application can hide a wrapper. So is Hibernate's `persist` of an excluded entity, whose cascades can reach other tables.

**Test.** `MyBatisCallbackTest.callbackWritesExcludedTableInOrder`

**Cost.** One lookup of a plan, only for a write that used to be refused.
