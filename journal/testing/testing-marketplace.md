# Testing the marketplace features

A model that had not written them built a Spring shop outside the repository from the guides, and ran it as processes with PostgreSQL 15 and a Kafka broker. Each scenario ran once, on a busy machine.

## Finds

| Find | State |
|---|---|
| An instance that was killed during a concurrent unique index build left a valid index over a hidden duplicate, and the undo of the delete failed | Fixed; see [online migrations](../decisions/migrations/online-migrations.md#the-gate-and-a-killed-instance) |
| After 20 events for a missing topic, an event for another topic took 26.5 s. Each failed batch blocks for `max.block.ms` before it is divided. One such event delayed no other by over 0.5 s | Open and documented. Nothing was lost |
| The guides did not name the packages of `KafkaPublisher` and `EventOutbox` | Fixed |

## Without a find

| Scenario | Result |
|---|---|
| 10,496 keyed requests on two instances and three nodes, with two kills and two pauses of nodes, `groups add`, a resource move and a killed instance | 1,601 commits and 7,845 duplicates. No key committed twice, every duplicate had a commit, and Kafka had exactly the committed events. The checker reported a control without a key |
| A start without the coordinator, and then a restart of all nodes | Queries were served, and an earlier key was still a duplicate |
| 24 keys with a retention of 5 s, transactions of up to 12 s and a killed node | None expired early. They ran again 26 to 45 s after their commits |
| The memory cap, with a heap of 160 MiB | New keys were refused after 692,240. 600 lookups of old keys were duplicates, and 300 transactions without a key committed |
| A rolled-back change that hides a duplicate, before and during the build: eight kinds of index and change, and two behind PgBouncer | Every build failed, and every undo was exact |
| Upserts and updates of a value that an undecided insert had written before its index existed | The same results as with an earlier index |
| Six rolled-back repairs beside `VALIDATE CONSTRAINT`, also behind PgBouncer | Every validation failed, and the rows were unchanged |
| A failed build, a successful one, a validation and a restart with a schema script's inserts, on 300,000 rows under closed-loop checkouts, also behind PgBouncer | The slowest checkout took 0.7 s, and none failed |
| `actions retry`, and `actions skip` during a running confirm | The attempt finished, was not repeated, and the next confirm ran once, after it |
| `@QuorateTest` with the three injected failures | As documented |
