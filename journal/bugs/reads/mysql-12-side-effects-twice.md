# Side effects of a query ran twice

**Found by** a model, testing the real system.

**Symptom.** `@n := @n + 1` numbered rows from 4 instead of 1. In core/02, `pg_try_advisory_lock` in a locking read took the lock twice, so one unlock left it held.

**Cause.** The wrapper's queries copied the application's expressions.

**Fix.** `QueryInspector` classifies each clause, through stored functions too. Queries omit select items with side effects, and no preliminary read evaluates any. A locking read of one table evaluates its predicate once and
is confined to the keys. A write that would repeat a side effect, or the random predicate of a join, is refused in a branch and runs uncaptured elsewhere. The new test found the random join, which changed too few rows.

**Test.** `PredicateEvaluationTest`.
