# Thirty minutes at peak

`workloads/soak.toml` with `memory` participants: 40,000 checkouts/s and an outcome retention of 30 s, on 3 coordinator and 3 load machines of 8 cores, with TLS and fsync.

| Commit | Minutes | RSS at 10 and at 30 minutes (MiB) | Heap after each marking cycle (MiB) | Disk (MiB) | Elections | Commit share | p50, p99 (ms) | Exit code |
|---|---|---|---|---|---|---|---|---|
| 28c1a6b | 30 | 846 to 869, 855 to 877 | 77 to 94 | at most 117 | 0 | 0.9985 | 196, 605 | 1 |
| 9917946 with the checker's fix | 30 | 843 to 850, 853 to 860 | 73 to 84 | at most 115 | 0 | 0.9999 | 160, 310 | 0 |
| 19f85c4, with early tenuring | 8 | 831 to 866 at the end | 71 to 88 | at most 114 | 0 | 0.9999 | 182, 388 | 0 |
| 76d8ac9, with `-Xms1g` | 29.7 | 1,261 to 1,283, 1,422 to 1,434 | 102 to 110 | at most 115 | 0 | | | None |

**The first run failed on the checker.** After the load it queries one outcome in 61, and it took EXPIRED for a contradiction: 1.17 million violations among 73 million checkouts. It now accepts
EXPIRED only if the workload sets a retention, that time has passed since the arrival, and the initiator had a definite reply.

**A wrong guess.** At the first marking cycle the heap grew from 512 to 610 MiB with 80 MiB of live data, because G1 applies `MinHeapFreeRatio` to an occupancy that includes garbage. I expected that at every
cycle, and wrote a thread that lowered the ratio while cycles are rare. But the later cycles started at a lower occupancy and the heap never grew again, so I dropped it.

**The run at 76d8ac9 has no verdict.** I stopped it at 1,780 s because the machine budget for these measurements was spent, so the checker did not run. It committed 38,785/s after
the warm-up, of about 38,800 eligible. The old generation gains 24 MiB of garbage per minute, so the RSS rises until the initial heap is touched, at minute 10. The first marking cycle after the
warm-up came at minute 17 or 18 and grew the heap from 1,024 to about 1,150 MiB. One node had a second cycle, which left the same 110 MiB and did not grow the heap. With so few cycles, an hour would be a better test.
