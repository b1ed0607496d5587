# Explaining a rollback or a slow transaction

Status: current.

**Problem.** A new user ran a checkout of 4 s, one whose wallet failed and one whose initiator threw. `transactions show` gave only the outcomes, because a finished
transaction is one bit. Its facts are in several places: the decision at the home leader, lock waits at each resource leader, and the exception in a service.

| Option | Judgement; only the last was built |
|---|---|
| Store the reason in the log and snapshots | Survives a crash, but changes stored formats, triples the memory, and the log has only hashes of keys |
| Send waits to the home leader with each vote | Bytes and state for every transaction, before anybody knows whether it will fail |
| Rely on the services' spans | They exist, but know neither the row's holder nor a dead initiator |
| A buffer in each group's leader | Searches would run on the event loop, and idle groups would waste their share |
| Lock-free rings per node, joined by the reader | Chosen. No message or stored format changes, apart from two optional fields of a rollback request |

A leader adds a record only when the event is already unusual, so a quick commit costs comparisons. The branches of a slow commit seemed to need a timestamp each.
They do not: in a transaction of 1 s, a branch either joins after 500 ms, when the home group logs it anyway, or holds its locks for 500 ms, which its resource group sees at the release.
Each type of record has its own ring, so a flash sale's refusals do not evict a rare slow transaction.

## Cost

The calls for one transaction of four branches, in a loop on one core with warm caches; the last three of four rounds:

| | Time |
|---|---|
| Quick commit, with the finer latency histogram | 11.6, 9.2, 8.4 ns |
| Rollback, six records | 386, 323, 311 ns |
| A search of rings filled by rollbacks, outside the event loops | 5 to 7 ms; 59 ms before compilation |

`checkout.toml` with `memory` participants at 40,000/s and 3% rollbacks, for 26 s: three alternating runs on 16 CPUs of a busy machine, on loopback, with fsync.
"Without" has empty recording methods and no history sampler, but keeps the histogram. No run had a safety violation. The runs are too short to be warm, and their
noise is far above the cost. 400,000/s was not run; there the loop's figures add up to under 1% of one core.

| | Coordinator CPU, µs per transaction | p50, ms | p99, ms |
|---|---|---|---|
| Without | 157, 162, 159 | 87, 52, 67 | 191, 115, 183 |
| With | 162, 162, 160 | 64, 62, 100 | 134, 115, 228 |

## Deriving the reason

- The logged cause is not enough. Nobody waits for a vote, so the initiator's rollback can be logged before the FAILED vote that caused it. And a branch that fails before its
  first lock request sends no vote at all. So the rollback request names the resource, and an initiator's request counts last.
- The first version blamed the event at the end of the longest interval. Under load, a delay of 2.9 s inside the stock branch read "before its branch in wallet": the wallet's
  join had overtaken the stock's vote. A vote that follows within a tenth of the interval now counts as its end.
- A wait names the first transaction in its way. The last would be a harmless neighbour in the queue behind a stalled holder.

## Ids that were never issued

A sequence number is the count of begins plus 2^24 per term, and outcomes expire in order. So the state already implies how many have expired and which numbers those can have had,
without a new field. Below the oldest retained outcome this is only a bound, since the begins per term are not kept; an id there may still read as expired.
A forced recovery loses begins, so `recover undo-records`, which has a record as proof, keeps saying `EXPIRED`.
