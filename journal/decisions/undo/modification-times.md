# Modification times are declared, not guessed

Status: current.

**Problem.** An undo left a later time in any timestamp whose name matched a pattern, such as `updated_at` or `write_date`. Nobody had agreed to that,
and a column such as `changed_on` can be business data. Concurrent debits cannot restore a time ([proof](../../bugs/hot-rows/k20-debit-modification-time.md)), nor can
an ordinary account bypass a PostgreSQL trigger.

| Option | Verdict |
|---|---|
| Require a declaration for every such column | Refuses the ordinary `updated_at` trigger, and serializes debits under `ON UPDATE CURRENT_TIMESTAMP` |
| `session_replication_role` in phase two | Needs a superuser's grant, and also disables foreign keys |
| A declaration, or a schema that says the same | Chosen |

The schema says so by `ON UPDATE CURRENT_TIMESTAMP`, or by a trigger that assigns the clock under conditions that only ask whether values have changed.
The former analysis accepted only an unconditional `now()`. The names had covered `timezone('utc', now())`, `moddatetime` and `WHEN (OLD.* IS DISTINCT FROM NEW.*)`,
so `ClockAssignments` now reads those. The common variant with `ELSE RETURN OLD` had been refused under every name, and is now accepted.

A debit that assigns any other timestamp takes the write lock, and is restored exactly. Any other trigger that assigns the time is refused, and the message names the declaration.

`TriggerTimes` stays, although a declared time may advance: it restores the exact value on MariaDB and MySQL, and deleting it would make undos less exact.

**Records of release 0.3.** Their debits may have assigned a time by its name, after an update of the same row. The undo therefore does not compare the timestamps of a row that the same
transaction has debited later. A trigger that only a name had made acceptable parks the undo until its column is declared; the alternative, to ignore every timestamp that a trigger assigns, would hide
a trigger that was added after the write.

**Tests.** `ModificationTimeTest`, `OwnRowTriggerTest`, and `TriggerTimeTest`, which covers `SYSDATE()`.

[Testing](../../testing/testing-refusals.md) later added more forms of triggers, and restored the exception for creation times.
