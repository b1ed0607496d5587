# 6310d922 against release 0.1

Runs alternated with dbde1d7, with new seeds, TLS and fsync. Each began with a ramp, because both builds start badly at the full rate. Latencies are p50, p99 in ms, one pair per run. No run of the first
table had a safety violation; the script of the second did not keep that count. The link was a forwarder in C with six threads, of the same design as `scripts/add-round-trip`.

| | dbde1d7 | 6310d922 | Required | Met |
|---|---|---|---|---|
| 1 ms link, 10,000/s | 108, 192; 95, 294; 96, 290 | 54, 81; 53, 83; 52, 89 | 48, 100 | p99 only |
| `memory`, 40,000/s, both with six load threads | 91, 360; 93, 1,118; 81, 287 | 51, 87; 54, 104; 50, 74 | 45, 90 | p99 only |
| Concurrent calls, 10,000/s | | 27, 47; 26, 41; 24, 39 | p99 50 | Yes |
| Separate machines, 40,000/s | 221, 404; 279, 468; 289, 471 | 184, 382; 172, 291; 179, 310 | 110, 250 | No |
| The echo beside that load | 6.6, 10.2, 8.9 | 5.8, 4.8, 4.5 | | |
| `failover_p99_ms` | 1,099, 1,032, 1,249 | 1,049, 1,200, 1,286 | 700 | No |
| Segments per checkout by the kernel's counters, which include the tunnel | 13.5, 12.8, 12.3 | 10.3, 10.5, 10.2 | 7 | No |
| Packets per checkout on the interface | 5.4, 5.2, 5.1 | 3.7, 3.8, 3.7 | | |
| Sales/s of one row | 6.3, 5.6, 5.3 | 12.6, 12.2, 8.7 | 20 | No |
| Unrelated p99 over that of an equal load | 1.10, 1.04, 1.01 | 0.70, 0.97, 1.27 | 1.25 | Two of three |
| Cores at 500/s, without compilers | 5.81, 5.76, 5.72 | 1.50, 1.46, 1.38 | 1.5 | Only without the compilers' 0.1 to 0.2 |
| Cores at 10,000/s | 9.5, 9.6, 9.7 | 6.2, 6.5, 6.0 | 5 | No |
| `--saturate` with SQLite; one run, not alternating | 29,800 earlier | **15,959** | 35,000 | No |
| `memory`; one fixed rate instead of a search | 155,000 earlier | 145,600 at a p99 of 54 | 210,000 | No |

| Median p50 of five 8-core machines, `--scale 0.1` | 0.1 ms, 1,000/s | 0.5 ms | 1 ms | 5 ms, 100/s | 10 ms | Slope on each machine |
|---|---|---|---|---|---|---|
| dbde1d7 | 37 | 52 | 73 | 142 | 241 | 18.5, 19.9, 17.4, 21.1, 22.7 |
| 6310d922 | 50 | 56 | 70 | 123 | 195 | 14.7, 18.7, 11.5, 18.8, 14.3 |
| Concurrent calls | | | | 50 | 89 | 6.6, 13.0, 7.0, 7.5, 8.5 |

The first three columns are far above those of 32 cores, so they mostly show a lack of CPU. Their p99 was higher with the new code: 129, 152 and 167 against 148, 113 and 118.

## The misses

- **The link.** The echo under load is 1.8 to 2.1 ms, so 16 round trips are 30 ms. With `memory`, waiting for the previous frame is about 16 ms, and sending sooner only
  lengthened the link's queue. Turns 0.3 ms apart instead of 0.5 gave 46 against 54 ms with one thread on 16 busy cores, no clear gain with two, and cost 0.2 cores at 1,000/s. The run on 32 cores
  that should have settled this lost 17 cores to its host, so the interval stayed.
- **Separate machines.** Sixteen echoes of 4.8 ms are 77 ms, and one frame in flight adds half of each response time. Other machines with an echo of 3.5 ms gave 134 ms ([checkout-accounting.md](checkout-accounting.md)).
  The hot row is held for ten echoes and four rounds of busy loops. The failover's p99 is an outage of 0.5 s on top of a p99 of 0.4 to 0.6 s with audit triggers.
- **Saturation with SQLite fell by almost half.** 32,000/s were still carried, but the p99 is 42 ms at 10,000/s already, against 23, so the bound of 50 ms is met early. The
  [limit on turns](../decisions/runtime/wake-ups.md) explains much of that latency. I did not separate it from frame pacing or from the wrapper's higher cost. This is the first thing to look at next.
- On 8 cores, the deadlock storm's commit share fell from 0.97 to 0.99 to 0.92, and its unrelated p99 rose from about 34 to 71 ms, in two pairs of runs.
