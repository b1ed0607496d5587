# Testing prepared branches and the gateway

A tester who wrote neither part listed the promises of [prepared mode](../../docs/guides/prepared.md), the [gateway](../../docs/guides/gateway.md) and rules P1 to P8, and checked three histories against them.
All ran on a shared, overloaded machine, with fsync on, so their abort counts say nothing about performance.

## Promises

1. A transaction's writes stay in all databases or in none, once each, including those of procedures, triggers, views and a data-modifying `WITH`.
2. A reported commit stays, and a reported rollback leaves nothing. An unknown outcome is one of the two.
3. A read after the commit's reply sees the writes, unless `hasInvisibleWrites` is true.
4. Logical decoding emits exactly the committed writes.
5. A local rollback undoes its own writes, and no others.
6. No prepared transaction remains, and commits resume without an operator.
7. No query of a global transaction commits by itself.

## Histories

| Run | Faults | Result |
|---|---|---|
| `check-shipping` in prepared mode at 25 requests/s, before the fixes below | Its 20 kills, pauses and cuts | 4,843 requests and no violation. The check now also corrupts each valid record in 12 ways, and rejected all 58,116 |
| The same, after all fixes | The same | 4,000 requests and no violation. Of 2,020 reported commits, 771 took over 5 s or met a database outage, so their visibility was not checked |
| Transfers between three Node.js instances with their gateways, two PostgreSQL databases and three nodes, at 40/s with skewed accounts and pools of 8, after the fixes of the SDK. Each branch also rolled back a local transaction | 22 faults: 4 promotions of a synchronous standby that held 9 to 14 prepared transactions; 10 moves of a resource, 2 of them with a node killed; 6 partitions between gateways and all nodes, 2 of them with a promotion and 2 with a move; 2 killed gateways, 2 paused ones, and 2 killed services | 7,425 requests, 4,478 commits and no violation of promises 1 to 6. All 24 reads that missed a commit had `hasInvisibleWrites`. 530 requests found their pool exhausted, and rolled back. The check noticed a removed row in each of its five sources |

A promoted standby without `synchronous_standby_names` was refused once it had a standby of its own, as documented. The program of the last run is not in the repository.

## Finds

The first came from the promotion, and the others from reading the code. Each has a test that failed before its fix.

| Part | Find | Fix |
|---|---|---|
| SDK | A connection that was lost while its branch registered ended the process | The error listener is added when the connection arrives |
| SDK | After a script's `COMMIT` was refused, the session was in autocommit mode, so the next query stayed after a rollback | After a failed query, the branch continues only if the server reports an aborted transaction. That costs one round trip per failure |
| SDK | A query that failed in the driver did not roll back | The same |
| SDK | A listener of the request's body lost the transaction, so its `runTransaction` committed independently | The request's events run in the transaction |
| SDK | `release(true)` returned an open local transaction to the pool, and the next branch committed it | The argument is passed on |
| SDK | A streamed response that broke kept its connection and locks until the timeout | The branch ends when the connection closes without a response |
| Both | `ROLLBACK TO` as SQL silently undid another connection's write | It is refused, like the method `rollback(Savepoint)` |
| Java | A local rollback missed `updateRow` if that was the local transaction's first write | Result sets have a proxy. Its cost was not measured |
| Java | Closing the connection of a result set or of the metadata returned the branch's connection to the pool | Both lead to the logical connection |
| Java | If the application ignored a refused `COMMIT` in a script, a second one committed | The first fails the branch |

## Not covered

A failover of MySQL, TLS, Fastify, the gateway's actions under faults, and JPA under faults were not tried.

## Two later fixes

The last fix above recognized the guard's refusal by its text. A first `COMMIT` that failed on a deferred constraint had another text, and a second one then committed; a test confirmed that.
After any failed statement on PostgreSQL, the branch now asks whether its guard cursor still exists. The result sets of metadata and of `getObject` have the proxy too.
