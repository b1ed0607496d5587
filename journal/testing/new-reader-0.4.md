# A new reader's trial of the 0.4 manual

A language model, not a person, acted as a new user of commit a5b4012a. It wrote its application and its scenario from README.md and the linked pages, and read the source only afterwards.
It knew Spring Boot, Flyway and Kafka already, so it cannot show what a beginner would miss. Each step ran once, on a busy machine, so the times are not measurements.

## Setup

Two Spring Boot 4.2.1 services on Java 17: orders on PostgreSQL 15 with Flyway, and stock on MySQL 9.6 with HikariCP and then Druid 1.2.28. Kafka was 4.4.0, and the cluster was `quorate dev` of the release archive.
The load was 11 requests/s for about 15 s. A tenth of the keys were sent twice at once, and a fifth of the checkouts rolled back.

## Results

| Step | Result from the manual alone |
|---|---|
| `bin/quorate demo`, the install of the libraries, the archive and its demo, the tutorial | Worked, with only the ports changed |
| MySQL account with the documented grants | Worked with HikariCP. **Did not start with Druid** until it had `REPLICATION CLIENT` |
| Business key | Five concurrent duplicates returned one order. `transactions show --key` found it |
| `publishOnCommit`, with the broker killed for 11 s | No checkout failed. 98 events waited, and then arrived |
| `check --migration`, a new column and a concurrent unique index from a second instance, the backfill of 30,000 rows | Worked under load. Flyway had `postgresql.transactional-lock=false`, from prior knowledge; the default was not tried |
| A failing and a permanently failing confirm; a `CompensatedAction` | Listed, retried and skipped. The cancels ran in reverse order |
| Start of both services without the cluster | Queries were served, health was `DEGRADED`, and a checkout committed once the cluster was back |
| `@QuorateTest` with `ROLLBACK` and `UNKNOWN_COMMIT` | Three tests passed |
| Trace | One trace had the confirms and the listener's delivery, and another the cancels and both undos. Kafka records had `traceparent` |
| Kubernetes | `quorate init`, a client-side dry run of the Secret, and `helm template` of both steps agree on names and addresses. No image and no API server were used |
| Audit | 119 committed keys equal the purchases, stock movements, debits, mails and Kafka records. So do the captures, apart from the skipped one. No undo record remained |

The audit first reported two extra Kafka records. They were the two committed orders of the JUnit tests, which had used the same topic.

| Known issue | Without the workaround | With it |
|---|---|---|
| 1. A caught duplicate key | The next write failed with `TRANSACTION_CLOSED` | Committed, with a savepoint and with `NESTED` |
| 2. A range read and a write | Waited 2.0 s for a writer of another row | 0.07 s by key |
| 3. A scan and a later write | 40001 after 1.8 s | 0.02 s with `unvalidated` |
| 4. An export beside rollbacks | 40001 after 10 s | Paging returned no undecided row. The provisional query returned three |
| 5. The same with a stream of 12 MB | 40001 after 10 s | The same |

## Findings

| Finding | Cause | State |
|---|---|---|
| With Druid and the documented MySQL grants, the startup fails with `connection disabled` | The wrapper tolerates the denial of `SHOW REPLICA STATUS`, but Druid treats the errors 1227 and 1142 as fatal. The tests used Druid only on MariaDB, as an administrator | Fixed: that probe, and the one for `PROCESS`, use the driver's connection. `DruidPrivilegeTest` covers the first, and the shop then ran with the documented grants |
| Other probes tolerate error 1142 on the pool's connection | The same. Found by reading. Checkouts on MySQL with grants on single tables and a read-only child table did not reproduce it | Open, in the known issues. It needs grants on single tables |
| `quorate check` approves an account that can neither see nor create Quorate's tables | It assumed that the wrapper would create them | Fixed for tables, in `LeastPrivilegeTest`. `CREATE ROUTINE` is not checked, because MySQL cannot prepare that statement |
| `transactions show --key` exits with 2, a usage error, for an unknown key | The lookup threw `IllegalArgumentException` | Fixed, in `OperatorCommandsTest` |
| The narrow MySQL account had to be assembled from three places, and `quorate check` fails without two grants that the manual calls optional | | The manual has one block of grants, and says so |
| `TRANSACTION_CLOSED` does not name the caught failure that caused it | | Open. The known issue names the code |
| A checkout during an outage gets the status 500, where the reader expected 503 | Only an overload is mapped | Documented |
| The packages of the actions and of `@QuorateTest`, the destination `quorate.broker`, the origin of `orders-tcc` and the password of `quorate actions` were missing | | Added |
| The Kubernetes steps create no namespace, and `quorate init` prints next steps that do not apply there | | Documented |
| Kafka came after five subsections about listeners. The passages on event classes, index builds, repeated cancels, callbacks of futures, thread-bound resources and gateways needed a second reading | | Rewritten; each of the five guides is shorter |
