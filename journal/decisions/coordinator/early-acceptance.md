# Accepting an enlistment through a follower

Status: current.

**Problem.** A branch's first acquire took three round trips: one from the client, one between the resource leader and the home leader, and one of the home group's quorum. The resource group's own quorum ran beside the
last two. On a 1 ms link, the enlistment added 1.75 ms to each acquire. At full size, a leader had applied the acquire after 12.0 ms, and had the acceptance after 20.6.

**Roofline.** Two quorums must have synced before a grant, and they can do so in parallel. That is two round trips and one sync, or 13 round trips instead of 17 for a checkout with four branches.

## Options

| Option | Verdict |
|---|---|
| Grant without the acceptance, and check at the commit | Unsafe. A proxy repeats a call, the second execution finds the work done, and its receipt is empty. Only the enlistment reveals the first execution, and the callee may remember the work outside its database |
| The same, but a commit waits for a later message of every group | One unreachable group would block all commits |
| Accept from the home leader's memory | That was release 0.2. Its scan after a failover [blocked healthy groups](../../bugs/coordinator/K30-scan-blocks-commits.md) |
| The client enlists in parallel | Every instance needs a connection to every group, and each enlistment about a frame of its own, on links that are short of packets. An outcome could also precede the acquire in the resource's log (R1) |
| The follower learns the commit early, applies the entry and answers | It needs no prediction. But followers apply [every 25 ms](../../measurements/state-machine-cpu.md#second-round), which saves much of their CPU, and nearly every entry has an enlistment. Not built |
| **The leader predicts the result, and the follower passes it on** | Chosen: rule M6 |

In a cluster of three nodes, the resource leader's node has a follower of the home group. The home leader's sync and that follower's are a quorum. So the leader sends the acceptance after its own sync, which ends while the entry
is still on its way. The follower hands it to the resource leader once it has synced too. The hops from the follower to the leader and back leave the series. No log entry changes, and the ordinary answer remains the fallback.

**The prediction must be exact,** because a granted branch that is no member is discarded without an undo. So it covers only a new branch of an open transaction that no unapplied command names. A table of 2,048 slots with entry numbers, indexed by
sequence number, finds those without any removal; a collision only costs the round trip. Enlistments that were themselves predicted do not count, unless a Bloom filter of their ids matches, so concurrent calls gain too. The deadline is compared after the append, since a pause can precede it. When the leader applies the entry, it compares the result, and stops if it differs.

**What it does not cover:** groups of five, a resource leader whose node has no voter of the home group, a delivery's enlistments after the 64th, and a branch that races a local one of the home group. Those take three round trips, as before.

A deadlock probe can now reach the home leader just before that has applied the member. The probe is then lost, and repeated after 20 ms.

## Checks

`verification/enlistment-model` has 203,876 states and no violation. Each removed condition gives a counterexample there. The simulator ran 300 seeds from 48000001 for three of them.

| Removed condition | Simulator | Test that covers it |
|---|---|---|
| No unapplied command of the transaction | 111 seeds fail | `EarlyAcceptanceTest` |
| The deadline follows the append | 75 seeds fail | `EarlyAcceptanceTest` |
| The follower has synced | **None fails**: it needs a power loss within that sync | `CheckoutCostTest.grantWaitsUntilAQuorumHasSyncedTheEnlistment`, which fails without it |
| The leader has synced; the term; the incarnation | Not run | `CommitConditionTest` |

The model has one enlistment, so it does not cover concurrent ones. `EarlyAcceptanceTest` does, also with random commands, and fails without the Bloom filter, the margin below the branch limit, or the record of an unpredicted enlistment.

## Result

`checkout.toml --participants memory --tls --duration 54` ran at 40,000/s on a 1 ms link and 32 quiet cores with fsync, alternately at ac700849 and 7f2f2f7b, which differ only in this change. Each run had a new seed, and none had a safety violation.

| Three pairs | Before | After |
|---|---|---|
| **A checkout's p50 (ms)** | **61.9; 59.4; 58.4** | **54.0; 47.7; 47.6** |
| Its p99 (ms) | 103; 111; 103 | 85; 124; 82 |
| An acquire's p50 (ms) | 10.8; 10.4; 10.2 | 8.4; 6.9; 6.9 |
| A begin's p50 (ms) | 7.3; 6.9; 6.7 | 7.7; 7.1; 7.2 |
| Coordinator CPU per checkout (µs) | 236; 236; 236 | 249; 250; 257 |
| Total CPU per checkout (µs) | 420; 420; 421 | 440; 448; 460 |

The median falls by a fifth, for 6% more processor time. One p99 rose.

Earlier, the same workload ran with `--scale 0.25 --duration 45` on 10 shared cores. Other work kept the host's load average between 50 and 150, and the first pair met its peak.
No run had a safety violation.

| Seeds 11; 41; 42; 43 | Before | After |
|---|---|---|
| An acquire's p50 minus a begin's (ms) | 3.7; 5.5; 3.8; 4.4 | 1.2; 3.4; -0.3; 1.2 |
| A checkout's p50 (ms) | 70; 115; 72; 81 | 64; 119; 50; 65 |
| Its p99 (ms) | 587; 293; 123; 139 | 128; 345; 316; 120 |
| Coordinator CPU per checkout (µs) | 317; 278; 313; 312 | 312; 255; 316; 307 |
| TCP segments (millions) | 2.2; 1.6; 2.4; 2.1 | 2.5; 1.5; 3.1; 2.4 |

The p99 shows the host and not the change. Replies that come sooner clock more frames, which probably explains the segments.

- **At full size,** in one run each, the acceptance came 2.4 ms after the acquire's own entry was applied, instead of 8.6 ms.
- **Concurrent calls,** one pair on `checkout_concurrent.toml`: predicting several enlistments of a transaction took an acquire's excess over a begin from 3.9 to 1.8 ms, and the p50 from 44 to 37 ms. The second build also had [compact messages](../consensus/compact-messages.md).
- **On loopback** no gain or cost showed above the noise, in single runs at 2,000/s and 24,000/s. The highest rate with SQLite was not measured.
- **It costs** about two more messages of 48 bytes per checkout, which share the packets of their turns. Its methods had about 1.5% of a node's samples.

What remains is one more wait for the end of a turn, two hand-overs between threads, and the choice of the faster follower, which only the resource group's own entry has.
