# Retransmitted deliveries kept a cluster overloaded

Status: current.

**Problem.** Twelve 8-core coordinators with 48 groups carried 400,000 checkouts/s when the rate rose gradually. After a step from 40,000/s
to the same rate they committed 40%, and stayed at a third even when the offer fell to 300,000/s. The RSS reached 2.9 GiB,
and a node sent up to 69 MB/s, against 47 MB/s at the full rate in the healthy run.

**Cause.** A leader repeats its unacknowledged deliveries after 250 ms: up to 8 of up to 1,024 commands, to each group. The
target logged and applied every copy. So once its commits took longer than 250 ms, 47 other leaders multiplied its work, which kept it
slow. Shedding begins does not reduce that traffic. With 12 groups the effect is a quarter of the size, and three machines recovered.

| Option | Verdict |
|---|---|
| Exponential backoff | Delays the recovery from a real loss, which counts toward the 2 s bound. Not built |
| Repeat only the oldest delivery | A lost connection would then cost up to eight timeouts. Not built |
| **The target remembers the last 32 deliveries of each source** | Chosen. It drops the copy of one that is appended, and repeats the answer to one that is applied |

A repeated answer equals a delayed copy of the first, which the protocol already tolerates, and it still comes from the log (R1).
The memory ends with the leader's term. The copies still cross the network.

**Result.** Single runs with `memory` participants, TLS and fsync, which differ only in this change. Commits per second in consecutive phases:

| Offered/s | Before | After |
|---|---|---|
| 400,000, first 10 s after the step | 235,000 | 295,000 |
| 400,000, two more phases of 10 s | 167,000, 154,000 | 364,000, 365,000 |
| 550,000 for 15 s | 147,000 | 367,000 |
| 300,000, two phases of 10 s | 97,000, 98,000 | 272,000, 289,000 |
| Peak RSS (GiB) | 2.9 | 1.6 |
| Longest begin (ms) | 4,793 | 1,325 |
