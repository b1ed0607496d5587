# Operator's tools at 9f826b3, with TLS, MySQL, Prometheus and a browser

A model ran these tests.

Each numbered directory is one find. 01 failed in 3 of 3 runs, and the others in 2 of 2 (08 in each of its two cases). Each control passed its one run.
The scripts use `lib/` and `../operator/lib`, and therefore ports 26000 to 26999. 02 needs PostgreSQL, 04 and 07 OpenSSL, 08 MySQL, and 05 and 06 `prometheus` (Debian's package, or `$PROMETHEUS`).
05 and 06 take about 5 minutes each. All runs shared three busy cores, so no time bound was judged.

Worst first: 01, 03, 02, 07, 04, 06, 05, 08, 09. Find 03 shares its `catch` with operator/01, and 08 its driver choice with K42. 01 was a lead of the previous tester.

## What held

| Procedure | Extent | Result |
|---|---|---|
| Transfers between two SQLite databases under TLS, with 3 renewals, 3 revocations of node certificates, 3 pauses and 3 kills | 1,592 transactions, 1,051 committed | Replies, `queryOutcome`, both ledgers and the balances agree |
| TLS without load: the five steps of a new authority; revoking and renewing a leader's certificate; `node replace`; backup and restore of all nodes | 1 each | A commit after each step; the revocation survives the restore |
| MySQL 9.6: `schema`, `check`, physical restore, step 4 with `sslMode=REQUIRED`, `rebind` | 22 column types, 1 credit, 1 version column | The command's undo of Connector/J's records is exact; a contradicting choice is refused |
| Alerts in Prometheus 2.42 over TLS, scraping every 5 s | 8 of 14 | `GroupWithoutLeader`, `ConflictParked`, `PhaseTwoStalled`, `NodeDown`, `FrequentElections` and `CertificateExpiring` fired. `ReplicaMissing` and `TransactionsTimingOut` became pending; their 5 minutes were not awaited |
| The dashboard's queries, in Prometheus | 19 | All return series |
| The console in Chromium, without TLS | 1 run | Four health states, `Not current`, a conflict, a diagnosis and `NOT_ISSUED` are right; the history survives a rolling restart |
| Variants of a node's file | 25 | 18 accepted; 7 rejected with exit code 2 and the cause |
| PEM files: CRLF, byte order marks, bundles, leading text, SEC 1 keys | 7 forms | The client reads all; the command reads 5 and rejects 2 (below) |
| An empty node with another `group_count` | 1 | It never joins; 3 of 3 contested locks still exclude |

## Seen once or twice, without a directory

- The command reports a key file with a byte order mark as having "no unencrypted PEM private key". It also rejects a `ca.pem` that was appended to without a final newline.
- The node with another `group_count` still answers discovery, and its client could not wrap 5 of 8 resources.
- `recover undo-records` accepts a misspelled resource name. From the code, it then lists records with pending orders as orphans, and it does not check the cluster id.
- A revoked operator is told to "check that both sides use TLS".
- After the five rotation steps, `node configure` fails with "Signature does not match" until `ca.key` is replaced too.
- In the first version of script 06, which did not keep one leader, a lost commit was not detected within 20 s. That is probably K7; the logs were not kept.

## Leads, not tried

- `keep` on a parked confirm becomes a plain deletion (`PhaseTwoBacklog.encodeClaim`), so one credit to a deleted row may drop that committed transaction's other credits in the database.
- Local transactions on a database that was restored in place (02).
- `resources retire` erases the resource's entries in `transactions resolutions` (`GroupState.removeResource`).
- `QuorateCertificateExpiring` ignores the expiry of an intermediate or an authority.
- `commit_duration_seconds` is summed over a node's replicas, so a moved replica can look like a counter reset and inflate `rate()`.
- The upgrade from 0.2 to this commit; MySQL under load and its failover; Grafana; the console over TLS; variants of `client.toml`; the alerts `GroupHalted`, `BacklogHigh`, `SlowDisk` and `DiskAlmostFull`.
