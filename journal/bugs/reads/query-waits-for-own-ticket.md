# A local transaction that has waited for a global lock waits for itself

**Found by** a model that tested the clients and connectors. Release 0.4 has it too.

**Symptom.** A local `UPDATE` waited for a global lock, and a later query of that row failed with 40001 after the lock wait timeout.

**Cause.** After a conflict, `LocalWriterLocks` queues in a global transaction of its own, the ticket, and holds the row's lock until the local transaction ends. A query was validated as no member of it.

The same mistake had five more forms:

| Form | Fix |
|---|---|
| A query on another connection of the thread, also a global one, waited for the ticket | `QueueTickets` has the keys of all tickets of the instance. An undecided query validates those keys as their ticket, and waits only for the others |
| A query waited for a writer that waited for the ticket. Deadlock detection does not see a local query | A query that has waited 1 s releases its transaction's ticket. The replay queues again |
| A write after the ticket's timeout, 30 s by default, was refused | A ticket is released in the last third of its timeout |
| A pause of writers waited for the caller's ticket (from the code) | The pause names the ticket |
| Beside a suspended transaction, a write polled for an earlier query of a ticket's key (from the code) | That check also runs as the ticket |

Locking reads and writes already validate as the ticket. Scans and failed debits validate marks, and a ticket has none.

**Rejected.** Releasing the ticket after its statement would be simpler. But a later conflict's replay would then take its rows in another order, and a hot row that it had read with `FOR UPDATE` would have changed.

**Test.** `QueueTicketTest`. It does not cover the last two forms.

**Cost.** A query of a ticket's key needs one or two more checks. A transaction whose query waits for over 1 s loses its turn on the rows that it had queued for. A model that retested this found that it then fails with 40001 if a queued writer changes a row that it has read with `FOR UPDATE`.

**Open.** A query on another instance still waits for the ticket. The coordinator would have to know that its transaction writes nothing.
