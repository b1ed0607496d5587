# After a logical move of PostgreSQL, branches were undone in the wrong order

**Found by.** A model, testing the real system (operator/18).

**Symptom.** A transaction wrote one row before and after a move by `pg_dump`. Its undo reported a false conflict.

**Cause.** Records are ordered by the WAL position, which is lower on a new server.

**Fix.** Before its first write to a server, an instance shifts all sequence numbers below 0 if one exceeds the WAL position. That
costs one scan of `quorate_undo` per start or takeover.

Reading the transaction's highest number in the undo insert was rejected, since it would add predicate locks under SERIALIZABLE.

**Test.** `DatabaseMoveTest#recordOfAServerWithAHigherWalPositionIsUndoneLast`.
