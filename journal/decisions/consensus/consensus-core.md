# The consensus core

Status: current.

## Problem

Every Java Raft library that was measured loses acknowledged entries when a replica returns with an empty or old disk,
and the fast ones cannot run under a deterministic simulator. So the core is ours. It has to cost almost nothing per
turn, replace a leader within about 400 ms, and hold no needless election under pauses and slow disks.
[Recovery](recovery-by-incarnation.md) and [group time](group-time.md) have their own entries.

## Decisions

Unless a number is given, the options were compared by reasoning and only the chosen one was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Lost appends | A heartbeat follows the last entry sent and is rejected | A retransmission timer and a probe state add state, and save at most one 4 MiB window per conflicting term. |
| Slow follower disk | One cumulative response when durable, or after 10 ms without | Responding twice doubles the packets. Responding only when durable makes a slow disk look like a split. |
| Own stalls | Timeouts use a clock that advances at most 50 ms per reading | With the plain clock, a pause of all nodes causes an election. |
| Slow elections | An election stays open during later pre-votes | Backoff delays the common case too. |
| Vote requests | Sent while the own vote is being synced | Waiting adds an fsync. The price: a vote counts only for the process run that asked, because a restarted candidate can reuse the term with a shorter log. |
| Leader stickiness | In pre-votes only | Refusing real votes too turns a race into a whole timeout without a leader. |
| Transfer | Serve until the target is close, then send the rest, `TimeoutNow`, and step down in one turn | Blocking appends meanwhile needs an API that can refuse them. |
| Lagging follower | Snapshot, with the log pinned in memory up to 256 MiB plus twice the snapshot | Reading the shared log needs an index per group. Throttling the leader makes one slow member everybody's problem. |
| Wire format | Fixed fields | Generated Protocol Buffers parsers copy each payload once more. Stored state does use them. |

## Measurements

Three replicas in one JVM, each with its own loop and log on one shared ext4 disk, fsync on, messages encoded and passed
through queues (no sockets), on a 32-core machine busy with other work. One run of a throwaway driver, so these show
the order of magnitude only.

| Load | Commit p50 | p99 | Leader's log in memory |
|---|---|---|---|
| One 1 KiB entry at a time (closed loop) | 0.49 ms | 1.1 ms | under 1 MiB |
| 2,000 entries/s of 10 KiB, open loop | 0.60 ms | 10 ms | under 1 MiB |
| The same with a follower cut off for 5 s, three times | 0.58 to 0.65 ms | 1.3 to 3.6 ms | 32 MiB |
| The same while it catches up with a 400 MiB snapshot | 0.78 to 0.92 ms | 19 to 35 ms | at most 66 MiB |

Each catch-up took 1.6 to 1.9 s and one snapshot, without an election. Three concurrent writers need 0.36 ms for an
fdatasync on this kind of disk, which is the floor of the first row.

## What went wrong

- **A follower with a conflicting suffix never caught up** (10 of the first 400 seeds). It answered the last rejected
  request of a turn, which only said "too short", and hid the conflict in the first. It now answers the lowest index.
- **The disconnection hint was cancelled** by the dead leader's last append, which arrived after it: 276 ms instead of
  16 ms. Contact now does not count for 25 ms after the hint.
- **A current log does not mean ready to serve.** Reading the server's balancer showed that it could move leadership to a
  restarted node that was still loading a large snapshot. Responses now carry the applied index.
- **The first disk model was too kind.** It made everything submitted during an fsync durable with that fsync. It now
  picks a moment within the fsync, and reports at the end.

## Does the test suite notice a broken rule?

Each rule was removed by itself, and the simulation tests were run. "Seeds" counts failures among the 300 default seeds
of `RandomFaultTest`.

| Rule removed | Seeds | Other tests that fail |
|---|---|---|
| Commit needs a quorum | 173 | `commitWaitsForFsyncOnAQuorum` and 11 more |
| A follower syncs before it acknowledges | 44 | `commitWaitsForFsyncOnAQuorum` |
| The leader counts only its synced entries | 14 | `leaderCountsOnlyItsDurableEntries` |
| A vote is synced before it is sent | 0 | `voteIsSentOnlyOnceDurable` |
| The own vote is synced before leading | 9 | |
| The term is synced before an acknowledgement | 12 | |
| The fsync of a replaced entry does not count | 0 | `fsyncOfReplacedEntryDoesNotAcknowledgeItsReplacement` |
| Only an entry of the current term commits by counting (figure 8) | 0 | `entryOfEarlierTermCommitsOnlyWithOneOfCurrentTerm` |
| A vote for an earlier run does not count | 0 | `voteForEarlierRunOrFromAnotherIncarnationDoesNotCount` |
| No membership change before the term's first commit | 0 | `membershipDoesNotChangeBeforeEntryOfCurrentTermCommits` |
| A read barrier needs a quorum round | 79 | `readBarrierNeedsQuorumButNoDisk` |
| Recovery: lost state means a new incarnation | 80 | `replicaThatLostCommittedEntriesFormsNoMajority` |
| Recovery: only the listed incarnation counts | 169 | `leaderDoesNotCommitWithRecoveringReplicaAlone` |
| Recovery: what peers remember is checked | 0 | `replicaThatLostCommittedEntriesFormsNoMajority` |
| Recovery: two steps for an odd number of voters | 0 | `leaderDoesNotCommitWithRecoveringReplicaAlone` |
| Time jumps without a continuous estimate | 186 | `timeJumpsIfNoVoterRanContinuously` |
| An estimate older than the last entry's term is not continuous | 3 | `estimateFromBeforeAJumpIsNotContinuous` |
| A new leader takes its voters' time | 0 | `restartedLeaderTakesTimeFromVoter` |
| Timeouts skip own stalls | 0 | `pauseOfAllNodesCausesNoElection` |

Four of these at first survived all tests: figure 8, the vote of an earlier run, the early membership change and the
replaced entry. Random runs do not reach those interleavings in 300 seeds, so `ScriptedPeerTest` was written for them.

## Long runs

Seeds 10,000 to 109,999 violated no invariant, at about 200 seeds per second on four threads. An average seed has 12
elections, 9 membership changes, 6 installed snapshots and 1,500 applied entries; 83% must converge, and the rest may
have lost a majority.

Seed 45,633 did not converge. A learner and one of three voters lost their disks 334 ms apart. A delayed response of the
lost learner then made the leader promote it, which left two intact voters of four. A leader cannot know that a response
has outlived its sender; one more confirmation round would only move the window. The test had counted this as a
tolerated loss. It now exempts exactly this end state from convergence, and still injects it and checks safety.
