# Release 0.4 on separate machines

## Questions

One 32-core machine cannot answer these. Its loopback interface has no limit on packets, and its cores are too few for 40,000 SQLite checkouts per second beside the coordinators, or for twelve nodes.

1. **Does the batching hold on a network that is limited by packets?** With SQLite at 40,000/s, the p99 should be at most 120 ms; release 0.2 had 310 ms. A coordinator's power loss should keep begins under 1 s.
   This needs the 16 machines with 8 cores of that earlier figure: 3 for coordinators, 10 for services and 3 for load.
2. **Does the tier scale?** Twelve 8-core coordinators should carry three times the rate of three, and 500,000/s. This needs 12 coordinators and 8 load machines with `memory` participants.

## Method

Commit 3c50eb5b and a few later ones, with the [latency budget](../decisions/runtime/latency-budget.md), ran on virtual machines with 8 cores each. All traffic passes a user-space tunnel on those cores. The coordinators sync, SQLite does not, and
coordinator traffic uses TLS. Each row is a single run of 44 to 75 s, of which the first half or 30 s is warm-up. **The host took up to 55% of single machines**, and which ones changed from minute to minute. No run had a safety violation.

## The batching holds, but the target is missed

`checkout.toml` with SQLite at 40,000/s. Every run committed at least 0.9996 of its load.

| Variant | p50, p99 (ms) | p50 of a begin (ms) | Packets/s that a coordinator sends | CPU per checkout: coordinators, total (µs) |
|---|---|---|---|---|
| Release 0.3, 16 machines | 201, 368 | | 24,000 | 146, 948 |
| Default, 16 machines | 192, 366 | 25 | | 117, 753 |
| `max_batch_delay_us = 3000` | 183, 383 | 20 | 28,000 | 143, 870 |
| `max_batch_delay_us = 0` | 276, 571 | 31 | 27,000 | 168, 905 |
| Default, the 13 least disturbed machines | 163, 266 | 21 | 17,000 | 123, 719 |
| `max_batch_delay_us = 8000`, the same | 185, 319 | 22 | 21,000 | 128, 767 |

The p99 is two to three times the 120 ms that it should be, and no gain over 0.3 is shown. Without held frames the latency is worse, so they are needed here.

**The network does not explain the latency.** In the run with 163 ms, a UDP echo to a coordinator took 2.3 to 2.9 ms. A sync took 0.4 ms, and the coordinators were 41% busy. So a begin has a floor of about 6.5 ms, and took 21.
Shorter holds in the client did not change that. I did not measure where the rest goes; the held replies are the first suspect. A later change answers a frame's begins and acquires before its commits, and has not run on separate machines.

**A power loss meets its bound.** One coordinator was cut off and lost its unsynced writes, and restarted 12 s later, with `--audit`. The longest begin took 517 ms, the longest outage 714 ms, and 0.99992 of the load committed.

## Twelve coordinators carry about twice the rate of three

`--participants memory`. All runs were overloaded, so these are commits in overload and not sustainable rates.

| Coordinators, groups, load machines | Offered/s | Commits/s | p50, p99 (ms) | Coordinators' CPU per checkout (µs) | Load machines that lost over 40% to the host |
|---|---|---|---|---|---|
| 3, 12, 6 | 150,000 | 121,600 | 235, 512 | 61 | 1 |
| 3, 12, 6 | 260,000 | 173,100 | 503, 1,525 | 64 | 0; two lost 25 and 33% |
| 3, 12, 6 | 260,000 | 186,500 | 440, 1,103 | 59 | 2 |
| 12, 48, 12 | 520,000 | 392,800 | 430, 1,294 | 78 | 1, and two more at times |
| 12, 48, 9 | 520,000 | 363,500 | 396, 2,167 | 82 | 1 |

Both targets are missed: the ratio is 2.0 to 2.3 instead of 3, and the rate is below 500,000/s. Release 0.2 committed 127,000 and 403,000/s in overload, on other machines.
The twelve coordinators were 55 to 68% busy, so the runs do not show their limit. In the last run one of them was only 27% busy although its host took nothing; I did not check why.

In the first and the last two runs, one load process fell behind for good: its begins took 8 to 18 s, and the open transactions grew to between 0.3 and 1.35 million. That alone can explain the missing share of the first run.
The client's mailbox had no bound, and its throttle did not see it. A client now refuses begins while its event loop falls behind; that was tested on virtual time only.
