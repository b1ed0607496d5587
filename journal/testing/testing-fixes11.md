# Test of the fixes of revocations, the memory budget, disk stalls and host names

The tester is a model. It tested 91dfbe14 on three cores, for the changes 2caec010, 72df9fe3, 49060827, d539e05e, 0181e6c5, a2a243fa and a9c6ac1c.
It found no lost data and no wrong answer about a transaction.

## Finds

| | Result | Runs |
|---|---|---|
| 01 | A node with an empty or restored disk completes the majority for revocations, so a revoked operator reads the console and makes an irreversible change | 4 of 4; the control passes |
| 02 | A host name of one letter stays stale for 25 s, not 16 s | 2 of 2; the control passes |
| 03 | Recent undos never expire: 5,500 resources fill the budget of a 512 MiB heap, and an idle node keeps refusing begins. A regression of 72df9fe3 | 4 of 4; the control and the parent commit pass |

**A wrong document.** After a forced recovery from one of three nodes, `certificates revoke` stores nothing ("Only 0 of 3 nodes"), and the certificate keeps working (1 run).
docs/operations/security.md says that the command stores it on every reachable node, and to repeat recent revocations after a recovery. It worked after both lost nodes were replaced.

## What held

The scripts are in `held/`; start them from a checkout with `lib/run_in_namespace`.

- **History** with TLS, PostgreSQL and MariaDB: 4,498 transactions, 13 faults, 7,261 reads, no violation.
- **Repeated reads:** 47,002 reads, 460 undos and 18 leader failures while the readers were paused. None of the 6,284 reads that saw an undone write was valid; 427 of them spanned a failure.
  Of the 957 other reads that spanned one, 35 were stale. The writers used locks, value marks, table marks and undeclared marks.
- **Disk stall:** after 8 s of a stall of all disks, the leader's disk stalled again, three times with a cut link and once without. Commits resumed within 2 s. With a node down and a leader's fsync of 1.5 s, the term was constant for 60 s.
- **Revocation:** a cut-off node answered 503, and enforced the revocation once one link was back. Stalled disks prevented the confirmation. With five nodes the command needed a member of the group's quorum, which enforced it after a restart. A forced recovery and two replacements kept it.
- **Restored fixes:** the loss alert survived three restarts of all nodes; `resources retire` was refused in three elections with a paused service, and worked without it; `node configure` copied `outcome_retention`.

## Changed tests

Judged by reading, except for the mutation that is named.

| Test | Verdict |
|---|---|
| `MemoryBudgetTest.beginsAreRefusedBeforeLocksAndDecisionsFreeTheBudget` | **Weaker.** Its new bounds are right and tighter, but it no longer reaches the refusal of lock requests at 100%. With the last line of `checkAcquire` replaced by `return true`, the old test fails and all 11 tests of the class now pass. Add a test of that refusal, as with a full follower's report. Also, the old tolerance was 1% of the budget; the journal's "4 KiB" is what remained of it after two empty resources |
| `RevocationTest.nodeThatMissedARevocationReadsNothingFromTheRevokedPeer` | As strict: its checks of the peer are unchanged. The command's failure is the new documented contract |
| `TlsTest.revokedCertificateLosesItsConnectionsAtEveryNode` | As strict. For a bare serial number, the new test checks only a new connection, not an open one |
| `ReadRequestsTest` | Stricter: it compares the marks |
| `TestInstance`, `TestReads`, `ReadValidationPropertiesTest` | As strict: the same marks in the new encoding |
| `DatabaseBindingTest.instanceOfThePreviousReleaseMayNotDeleteBarriersByAge`, deleted | No loss: the field is reserved, and earlier clients are refused |
| Not listed: `KnownIssueTest`, deleted | Stricter: both cases are in passing tests with more assertions |
| Not listed: `RevocationTest.nodeWithoutAMajorityShowsNoStatus`, `ElectionTest.recentStallOfAllDisksDoesNotDelayFailover` | Stricter: no longer expected to fail, with more assertions, or ten seeds instead of the seed 1 |
| Not listed: `DatabaseBindingTest` (two tests), `ReadValidationTest`, `PhaseTwoTest` in a9c6ac1c | As strict or stricter: the added 3 s precede a retirement that must succeed, and the time jump adds a case |
| New: `HostResolverTest.addressOfAShortNameIsRefreshedAtEvenIntervals` | Too weak: it tries only the best start phase (find 02) |

## Not tested, and leads

- The budget beside many unreachable databases, counter marks in repeated reads, a revoked node certificate as a peer, an upgrade from 0.2, and MySQL.
- With TLS, each scrape needs the peers' replies within 1.5 s; a saturated peer link could hide the metrics of a working node.
- 32 requests that wait for revocations take all HTTP permits, which `/health` needs too.
- `resources retire` waits after an election, but not after a client's connection has merely dropped.
