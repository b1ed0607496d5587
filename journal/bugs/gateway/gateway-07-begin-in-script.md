# A BEGIN later in a script made ROLLBACK ineffective

**Found by** a model that tested the real system (gateway/07).

**Symptom.** After `SET ...; BEGIN`, a rolled-back row committed.

**Cause.** Only the first statement was searched for `BEGIN`. A search after each semicolon would also have matched literals and `DO` blocks.

**Fix.** `tokens.ts` splits a script as PostgreSQL does, for both values of `standard_conforming_strings`. A boundary in a script is refused.

**Test.** `conformance.test.ts`: the scripts with `BEGIN` and `START TRANSACTION`.

**Cost.** One scan of each query. `CREATE FUNCTION ... BEGIN ATOMIC` is refused in a global transaction.
