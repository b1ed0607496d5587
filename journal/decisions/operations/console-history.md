# The console's history

Status: current.

**Problem.** An operator opens the console after an incident, and its plots started empty: the page computed them from its own polls. In the same browser trial
a stopped node left the page green for over 65 s, transactions of 526 ms read as p50 768 and p99 1,019, and a lost majority showed running services as absent.

| Where the history lives | Judgement; only the last was built |
|---|---|
| Prometheus | Supported, but the console must work without it |
| The replicated log | Stops exactly when the majority is lost, and changes a stored format |
| Each node keeps its own counters, and the page adds them | No traffic, but a dead node takes a third of the past throughput with it, in the case that matters |
| Each node samples the whole cluster, and a restarted one copies another's history | Chosen. Events are differences of two statuses, so no other code reports them |

The price is one status request per pair of nodes and interval, so the interval grows with the cluster. The first sample waits 5 s, to stay out of a restart's
critical path. `journal/decisions/operations/transaction-diagnosis.md` has runs with and without the sampler and the diagnosis; the sampler was not measured alone.

**Quantiles.** Interpolation in the bucket from 512 to 1,024 ms gave the 768. With 32 buckets per power of two, the same load reads p50 528 and p99 544. Only
buckets with a count are sent. Prometheus keeps its 23 buckets, so Grafana still interpolates.

**A stopped node** accepts connections, and `fetch` has no timeout of its own. With one of 3 s, the page said "Not current" 3.9 s after SIGSTOP.
A stopped node other than the page's delays each status by 1 s, which stays below that.

**What the first version got wrong.** Its tests passed; screenshots of a cluster under load showed both errors.

- A sample fell into a planned leader transfer and logged "no instance" for three healthy databases. The status had always had that false alarm, but for too short
  a time to be seen. It now needs an order that has waited 2 s at that leader.
- A lost majority logged "has no parked conflict left", because only leaders report problems. No problem now ends while a group has no leader.
