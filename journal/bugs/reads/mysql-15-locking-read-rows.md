# A locking read returned a row without its global lock

**Found by** a model, testing the real system.

**Symptom.** With a random order, or in postgresql/23 with a concurrent row that sorts first, another row was locked. Rows without a key got no lock.

**Cause.** The keys came from a second run of the query, and tables without a key were skipped.

**Fix.** A limited or random query of one table selects its keys first and is confined to them. Any other query that can lose rows collects keys before and after it runs, in one more query, and is repeated if a row has left;
a random one is refused. Without a key, all matching rows are locked by value.

**Rejected.** Confining a join: the product of its tables' keys has more rows than the join, which breaks `OFFSET`. A window function also needs the rows beyond the limit.

**Test.** `LockCoverageTest`.
