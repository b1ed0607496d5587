# The gateway trusted a wrong `READ_ONLY` or `FAILED`

**Found by** a model, testing release 0.4.

**Symptom.** A client reported a prepared branch as read-only. The transaction committed without it, and it stayed prepared.

**Cause.** Only `PREPARED` was verified.

**Fix.** `READ_ONLY` needs the branch's advisory lock to be free, and `readOnlyEndSql` fails after a write. A `FAILED` branch that is prepared votes as such, and its transaction rolls back. Reporting it as unknown was tried first, and left a barrier after each refused second call.

**Tests.** `PostgresqlPreparedTest#preparedBranchOfOtherProcessIsRolledBackAfterWrongReport`.

**Cost.** One query of the gateway for each of these two reports.
