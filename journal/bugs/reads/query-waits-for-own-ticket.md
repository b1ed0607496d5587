# A local transaction that has waited for a global lock waits for itself

**Found by** a model that tested the clients and connectors. Release 0.4 has it too.

**Symptom.** A local `UPDATE` waited for a global lock, and a later query of that row failed with 40001 after the lock wait timeout.

**Cause.** After a conflict, `LocalWriterLocks` queues in a global transaction of its own, the ticket, and holds the row's lock until the local transaction ends. A query was validated as no member of it.

The same mistake had five more forms:

| Form | Fix |
|---|---|
| A query on another connection of the thread, also a global one, waited for the ticket | `QueueTickets` has the keys of all tickets of the instance. An undecided query validates those keys as their ticket, and waits only for the others |
| A query waited for a writer that waited for the ticket. Deadlock detection does not see a local query | After 1 s, the query waits as a member of its ticket, which deadlock detection sees. If the transaction has only written, without results, it releases the ticket instead, and its replay queues again |
| A write after the ticket's timeout, 30 s by default, was refused | A request that is refused in the last third of that timeout is repeated without the ticket |
| A pause of writers waited for the caller's ticket (from the code) | The pause names the ticket |
| Beside a suspended transaction, a write polled for an earlier query of a ticket's key (from the code) | That check also runs as the ticket |

Locking reads and writes already validate as the ticket. Scans and failed debits validate marks, and a ticket has none.

**Rejected.** Releasing the ticket after its statement would be simpler. But a later conflict's replay would then take its rows in another order, and a hot row that it had read with `FOR UPDATE` would have changed.

**A regression of the first fix.** It released every ticket after 1 s of a query's wait. A model that retested it found that the transaction then failed with 40001 if a queued writer changed a row that it had read with `FOR UPDATE`.
By reading, it also released every ticket in the last third of its timeout, with the same effect.

**Test.** `QueueTicketTest`. It does not cover the last two forms, or a ticket that is kept in the last third of its timeout.

**A wrong test.** The test of a real deadlock accepted either victim, but expected the word "deadlock" where the error has `DEADLOCK_VICTIM`. The two transactions' ages differed by less than the detector's resolution of 1 s, so a hash of their ids selected the victim, and the wrong branch first ran in CI. The product was right. Two tests now make each transaction the younger one by 2 s, and each took its own branch in four of four runs.

**Cost.** A query of a ticket's key needs one or two more checks. In a real deadlock with a ticket that is kept, the victim can be the global writer.
A transaction still loses its turn after 1 s if it has only written, or if its thread has suspended a global transaction.

**Open.** A query on another instance still waits for the ticket. The coordinator would have to know that its transaction writes nothing.
