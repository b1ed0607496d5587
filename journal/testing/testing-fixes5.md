# fixes5

A model ran these tests. Its scripts are not in this repository.

Tested ede8dc0c, then da25f914 and b03c5c7f. Set `PORT_RANGE` for the Spring scripts.

| Find | Result | On b03c5c7f |
|---|---|---|
| 01 | Java 17, Feign or `RestTemplate`: a cut-off body and a retry commit two debits | Passes |
| 02 | A repeated plain-header request commits two debits if its recipient makes other calls the second time | Fails; only documented |
| 03 | A write after a shared `Mono` joins another request's transaction | Passes, also with seven kinds of shared publisher |
| 04 | A complete body that is read through two `getBody()` calls rolls back | Fails |

## What held

| Directory | Counts |
|---|---|
| `call-matrix` | 7 HTTP clients, 21 faults and statuses. Java 17: 145 of 147 atomic (find 01), and 147 on b03c5c7f. Boot 3.5 on Java 25: 147 |
| `grpc-faults` | 21 of 21, with a retry policy, deadlines and disconnects |
| `tunnel-load` | 3 runs with raft/lib's checker, 58,902 transactions, 36 node faults plus client cuts, 3 and 5 nodes: no violation. Begin gaps over 2 s occurred only when all nodes were killed or clients reached no majority |
| `tls-tunnel` | 60,000 locks and their undo, a start while cut off, a paused relay, a revocation |
| `reconnection` | 36 outages, 6 clients: at most 1.7 s. A negative value is a begin that succeeded before the first reading |
| `full-log` | One run: a kill of all nodes with full logs recovers |
| `upgrade-steps` | TLS, from 0.1 once and 0.2 twice: clean audits; earlier clients and a certificate revoked on 0.2 are refused |
| `rotation`, `replace-*` | One run each on da25f914: a new authority under load, revocations, replacements without a majority of nodes and of a cut-off node |

The directories without `run` start through `../raft/lib/run_in_namespace DIRECTORY/scenario.py`.

## Changed tests (read, not run)

| Commit | Test | As strict? |
|---|---|---|
| 0ed33870 | `TransactionAuthorityTest#headerOfOneTransaction...` | The denial moves from `openBranch` to the acquire. Justified: the client has no key |
| | `#onlyTheInitiatorCommits` | Yes; the valid signature keeps it testing the initiator's token |
| | `NodeConfigFileTest` | No: the refusal of a short key is gone. Justified: the key is unused |
| | `RevocationTest` | Yes; it checks the cluster id instead of the removed header key |
| | `IdleTimeoutTest`, `PoolQueueTest`, `MonitoringTest`, `StartupTest`, `FoundingZonesTest`, `MemoryDatabaseTest`, `HostConnectionTest` | Yes; only arguments change |
| ff9e5b17 | `CallFaultTest`, `FaultProxy` | Stricter. The new `STALL_BODY` is left out of the matrix and has one test; two new cases are expected failures |
| 3ea8e2fb | `AdmissionTest` | Yes; existing cases keep 5 s and direct execution. One new case is an expected failure |
| 2c04b4f8, 01af3de0, b7f8da80, 2f7b3a0d, 8b56a240, 38913eb8, b03c5c7f | All | Yes; only additions |
| 82ebdfaf | `CertificateRotationTest`, `HandshakeQueueTest` | Yes; an extracted helper and a new argument |

## Not tested, and leads

- 2f7b3a0d under packet loss, 8b56a240 with a slow survivor and 3ea8e2fb under overload were only read. docs/concepts/guarantees.md (at ede8dc0c) still said 200 ms and 500 ms for them.
- `probeOneReplica` spends about 550 ms on each silent replica. Five replicas reached 1.69 s, so more trials may exceed 2 s.
- `copiedBytes` stays until a group's next checkpoint: one node still had 24 MiB with `max_log_bytes` = 8 MiB after recovery.
- A proxy's redirect that changes only the query, or keeps `quorate-receipt` after a participant's redirect, seems to pass `CallRedirects`.
- A `WebClient` body between 256 KiB and 1 MiB throws `DataBufferLimitException`, and the transaction commits if the caller catches it (seen). A larger one rolls back.
- A gateway that replaces a prefix rolls back, although CHANGELOG.md asks for action only if it changes "more than the prefix".
- A new leader defers acquires without a wait while their home group has no leader, and the branch holds its database locks meanwhile.
