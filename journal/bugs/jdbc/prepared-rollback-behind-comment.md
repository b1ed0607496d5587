# A script's write stayed after a rollback in prepared mode

**Found by** a model, reading the keyword check.

**Symptom.** On PostgreSQL, `/* a /* nested */ comment */ ROLLBACK; UPDATE ...` ended the branch's transaction, and the server committed the update. So did a `ROLLBACK` after a comment
that a carriage return ends. In an aborted transaction, `; COMMIT; UPDATE ...` did too: there `COMMIT` and `PREPARE TRANSACTION` roll back without an error, and never evaluate the guard cursor.

**Cause.** A regular expression skipped comments by the common rules, and did not skip empty statements. The TypeScript client had the same expression.

**Fix.** A scanner finds each statement's first keyword by PostgreSQL's rules, and in Java also by MySQL's.

**Tests.** `PostgresqlPreparedTest#scriptThatEndsAbortedTransactionCommitsNothing`, whose first four cases were run without the fix and failed, and three cases in `prepared.test.ts`.
