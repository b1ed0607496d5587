# Ten core and starter fixes, at ce47ffd5

A model ran these tests. Its scripts are not in this repository.

Everything ran on four cores of a busy machine. Causes come from reading the code. Finds 01 to 04 repeat on Boot 4.2.1 and 3.5.16; all controls pass.

| Find | Severity | Commit | Result |
|---|---|---|---|
| 02 | High | 19a5d2e5, gap | A `DelegatingDataSource` whose target changes keeps rolled-back writes |
| 03 | Medium | 8f8a1d95, **regression** | A logged prefix hides a cut response on Java 17; two debits commit |
| 04 | Medium | a306f78f, **partly a regression** | `afterCommit` of a committed transaction is skipped |
| 01 | Medium | a306f78f, gap | The caller's buffer sends a rolled-back transaction's message |
| 05 | Low | 3a5ebc2e, gap | Groups commit nothing for 16 s after a second disk stall (3 of 4 runs) |

## What held

| Commit | Work | Result |
|---|---|---|
| 2f7b3a0d | `begin-bound/run loss`: 5% loss by nft (the kernel has no netem), 3 pauses of a node, 12 clients, no TLS | Begins take at most 464 ms |
| 8b56a240 | `survivor`: one node killed, another stopped two thirds of the time | All groups move to the third and stay (3 samples); 91 ms |
| c4076c4b | `outage`: 3 kills of all nodes, of which two return | At most 1,187 ms after they listen |
| 13e8b96c | `retire --discard-orders` of a live resource right after a restart | Refused |
| 231f169f | fixes4/01 with `DATABASE_COUNT=30` | Begins succeed through 25 backlogs, where my timeout ended the run |
| 231f169f | fixes4/read-load, 45 s: 5,367 transactions, 19 faults | Passes. An earlier 120 s run hit my 170 s timeout without a verdict |
| 3ea8e2fb | `quorate bench overload.toml`: thirtyfold load, 2 service pauses, a kill; twice | No safety violation; see the first lead |
| Starter | clients3/02; a transacted `JmsTemplate` under `SUPPORTS`, 6 cases on both Boot versions | Pass |

## Changed tests

| Commit and test | As strict? | Justified? |
|---|---|---|
| c4076c4b `silentNodeDoesNotHideARestartedMajority` | **Deleted** | **No.** It checks the begin bound, not the reverted mechanism, and passes at ce47ffd5 (run in a scratch clone). Restore it |
| c4076c4b `restartOfAllNodesCostsAtMostTwoHandshakes`, now `...OpensNoTunnel` | **Weaker**: no limit on connections; the 1 s bound stays | Yes, that limit belonged to the reverted mechanism. A higher limit would still catch a flood |
| c4076c4b two expected failures, `MockCluster` | Additions; the new delay defaults to 0 | |
| 13e8b96c `DatabaseBindingTest` (two tests), `ReadValidationTest` | Same assertions after a 3 s wait, and a new one | Yes |
| 13e8b96c `PhaseTwoTest` | Stricter, by a time jump; this test no longer has the election without one | Yes |
| 13e8b96c `NodeConfigureTest` | New. It sets three limits and checks only the retention | |
| 231f169f `AwaitedKeyTest` | Same, with a predicate that excludes nothing; three other tests are new | Yes |
| 3ea8e2fb `AdmissionTest` | Same: the defaults preserve the old cases. Two new tests, and one new expected failure | |
| 3a5ebc2e `ElectionTest` | New. It waits 12 s, past the 10 s retention, so it cannot show find 05 | |
| 2f7b3a0d `RetransmissionTimeoutTest` | New. One node, so outgoing peer sockets are unchecked; skipped before Linux 6.15 | |
| 8b56a240, 19a5d2e5, a306f78f, 8f8a1d95 | Only additions | |
| c4c1f0dc | Only additions and formatting | |

## Leads

- The first overload run shared its cores with another cluster from a cold start. With 30 s timeouts it had 26,245 open transactions at under 100 commits/s; alone, at most 1,867.
  That may be the larger tolerance of 3ea8e2fb. It was not compared with the parent commit.
- `node configure` copies the retention, but writes the default backlog and open-transaction limits. That command and the loss alert were only read.
- A statement that an unwrapped router connection prepared before the global transaction, and `Statement.getConnection()`, bypass the guard, by reading.
- Not run: repeated pauses of an initiator under overload, `QuorateClient.begin` under `SUPPORTS`, packet loss with TLS or many clients, five voters.
