# What limits the coordinator tier in release 0.4

**The target of 250,000 checkouts/s at a p99 of 50 ms and 45 µs each is missed.** All runs are `checkout.toml --participants memory` on virtual AMD EPYC cores, over loopback with fsync. Each is a single run without a safety violation.

## Steps on 32 cores

b5020423 ran 22 s at the first rate and 6 s at each other. Cells are commits per second, the p50 and p99 in ms, and the CPU of three nodes per commit in µs.

| Offered | 12 groups, 1.5 to 4.7 cores of steal | 18 groups, 1.1 to 2.6 | 6 groups, none |
|---|---|---|---|
| 70,000 | 68,000; 94, 629; 169 | 67,800; 66, 205; 204 | 67,900; 103, 203; 104 |
| 110,000 | 106,700; 162, 429; 106 | 106,800; 125, 324; 133 | 95,100; 356, 997; 79 |
| 150,000 | 77,900; 239, 2,097; 178 | 127,400; 283, 835; 108 | 94,800; 490, 914; 76 |
| 200,000 | 123,500; 326, 867; 97 | 141,300; 284, 809; 98 | 95,400; 419, 1,036; 70 |
| 250,000 | 115,200; 338, 942; 104 | 143,200; 387, 788; 92 | 103,700; 422, 686; 63 |

**The load process alone rules the target out on this host.** It took 75 to 100 µs per commit in the overloaded steps, which would be 19 to 25 cores at 250,000/s. The nodes' loops were 80 to 97% busy.
Young collections averaged 16 to 25 ms in the nodes and 34 to 51 ms in the load process once it was overloaded. The dip at 150,000/s with 12 groups is the first overload: the compilers took 4.2 cores, and pauses reached 128 ms.

## Saturation

`--saturate --duration 10` at e2b4ac1a, with 12 groups on 32 cores and almost no steal, settled **108,590/s at a p50 of 28 ms and a p99 of 47 ms**. The nodes took 111 µs per checkout, and the load process 101.
That build has the changes for [many groups](../decisions/runtime/many-groups.md) and a new frame interval. The steps above had steal and a shorter warm-up, so the two do not measure a gain. Release 0.3 was not run beside it.

## Profiles

Three nodes with one loop each, on 10 cores, 40 to 55 s after the start. Cells are shares of the nodes' CPU.

| Part | 10,000/s, 368 µs | Overload at 29,500/s, 140 µs |
|---|---|---|
| Writes to clients | 16% | 11% |
| Writes to peers | 5% | 1% |
| `recv` | 9% | 2% |
| Parsing and serving requests | 7% | 8% |
| The leaders' apply | 7% | 11% |
| The leaders' flush, with Raft | 11% | 9% |
| The followers' apply | 6% | 11% |
| Log thread | 12% | 5% |
| Compilers | 10% | 26% |

Below these the profile is flat: no Java method has over 3%, and the largest are cache misses. Half of `recv` at 10,000/s is bare acknowledgements, probably of vote frames, which get no reply of their own.

At 10,000/s the nodes allocate 58 KB per checkout, and about 20 KB in an overload. Builders and messages of Protocol Buffers are about half of that, but encoding and parsing are only 5 to 7% of the CPU, so own codecs were again not built.
Two views of Netty's buffers per frame were 9.5% of the allocation, and are now reused.

**The compilers are a long tail.** In its first minute a node spent 24 s in the optimizing compiler, on 2,600 methods of which none took over 1.1 s. Recompilations were 7.4 s, and the first overload caused 4.4 s. So excluding a few methods from
inlining would not help much. Only 3% of the loops' time was still in unoptimized code after 40 s.

The worse p50 of [the state machine's second round](state-machine-cpu.md#second-round) was not rerun, and stays unexplained. Young collections were not shortened.
