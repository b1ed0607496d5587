# Eight core and operator fixes, at 5d6ea950

A model ran these tests. Its scripts are not in this repository.

No lost data or contradicting outcome was found. Everything ran on four cores of a busy machine. Causes come from reading the code.
13e8b96c was only read; other commits after 5d6ea950 were not examined.

| Find | Severity | Result | Failing runs | Control |
|---|---|---|---|---|
| 01 | Medium | Three unreachable databases with bulk transactions stop all begins | 2 of 2 | Passes |
| 04 | Medium | The upgrade from 0.1 parks an applied undo as lost data, with its locks | 2 of 2, and once under load | All three pass |
| 02 | Low | Waiting reads of another resource hide a deadlock until the timeout | 2 of 2 | Passes |
| 03 | Low | After a failover, a later writer's undo fails a waiting read | 2 of 2 | Passes |

## What held

| Script | Work | Result |
|---|---|---|
| `read-load/run`, twice | 36,491 transactions, 84 faults, 987 failed batches, 131 unknown outcomes queried after the retention | No violation; its self-test reports 77 |
| `raft/lib/random_faults.py 1001` | 47,147 transactions, 19 faults and membership changes | No safety violation; long begin gaps, which were not analysed |
| `core3/lock-load/run` | 43,025 lock intervals, 24 faults, 892 deadlocks | No overlap or lock timeout |
| `history/lib/run seed=1010` | 2,093 transactions, 14 faults | No safety violation. 580 begins over 2 s, all after kills of all nodes (known). The main thread of the harness's initiator failed twice; its log was not kept |
| `recovery/run` | 3,213 transactions, 2 forced recoveries, 4 replacements, 6 rebinds, 6 listings under load | No violation, repeated id or false orphan |
| `upgrade/run` | Killed under load: 0.2 with and without snapshots, 0.1 with; 1,635 transactions | Outcomes, rows and callbacks agree; 0.1 gave find 04. Internal states were not compared |
| `held-partially-known-transaction/run` | The survivor knows one of two branches | Both are undone |
| K59, K60, K30, operator3/02 and 08 | The original scripts | Pass |

## Changed tests

| Test | As strict? | Justified? |
|---|---|---|
| `BatchingTest#voteAndOutcomeShareTheNextEntry` | Yes: exactly 2 entries instead of 1 | Yes, by R12 |
| `CompletionMeterTest#slowLogIsNoCongestionUpToABound` | Still exact; the bound falls from 305 to 295 ms | Yes, by the sixth write |
| `ContentionTest#hotRowCommits...` | Stricter at 0.5 ms (206/s), **weaker** at 0.9 ms (145/s, was 150) | Yes: the fixes add rounds, and the limit is derived from them |
| `UnloggedMemberTest`: two removed tests | Removed | Yes: they asserted the deleted optimization |
| `UnloggedMemberTest`: scan tests, moved failover test, vote test | Yes; the old leader's acceptance is now fabricated | Yes |
| `UnloggedMemberTest`: two tests of a replaced leader | Same assertions; that leader now has no quorum, and one test waits 300 ms | Yes: it no longer answers from memory |
| `UnloggedMemberTest#voteReachesANewHomeLeaderWithoutATimer` | **Weaker**, by reading: the vote can now be logged before the election, so its retransmission is not required | **No.** Lose the vote before `electLeader` |
| Coordinator `MembershipTest` | Stricter: young transactions too | |
| `MemoryBudgetTest#beginsAreRefused...` | **Weaker**: the final limit rises from 20 to 500 KiB, of 2 MiB | The 60 resources are. The allowance is a constant; measure it after connecting them, so that it cannot hide a leak |
| `MemoryBudgetTest#backlogGetsNone...` | Same assertions, with a smaller backlog | Yes |
| Coordinator `KnownIssueTest` | Its cases became ordinary tests. That of K29 has one database, so it misses find 01 | Yes |
| `DecisionTest#outcomeExpires...`, `#outageDoesNotCount...` | Yes; they add an acknowledgement. The second is missing from changed-tests.md | Yes |
| `ExpiredIdTest` | Same assertions, but **no longer covers** the term gaps of 0.1 and 0.2 logs. Missing from changed-tests.md | Partly: add a case for those logs |
| `WitnessedPositionTest` | Stricter | |
| `ReleaseDataTest` (e56947ce) | Mixed: it now requires an empty backlog, but resolves **any number** of parked actions of 0.1, instead of exactly two. Missing from changed-tests.md | **No**: the orphan fix is unrelated. Assert the count |
| Server `MembershipTest`, `DatabaseBindingTest`, `UndoRecordCommandsTest`, both `PhaseTwoTest`, `BranchTest`, `TransactionTest` | Yes: additions and formatting | |

## Leads, not run

- `recover resolve rollback` now works while the lock is held. The later discard is no undo, so a waiting read of that write would be valid. The manual excludes only undecided transactions, not local ones.
- `mayHaveExpired` knows no gaps of old logs, so an id that 0.2 never issued may show `EXPIRED` instead of `NOT_ISSUED`.
- An outcome that is learned by `queryOutcome` is never acknowledged, and counts toward the 65,536.
- `FailedClaims` has one retry time, so each failing order delays the healthy parts by 2 s.
- Find 01 with one-row transactions or the default heap. Ids under skewed clocks and block-level restores.
