# Letting the holder of a contended lock skip batches

Status: current.

**Problem.** One exclusive row sells at the inverse of its hold time: two more branches and a commit. On a congested network each of those waits for its connection's previous
frame, in three different processes that do not know about the lock.

| Option | Verdict |
|---|---|
| No batching anywhere while a lock is contended | Worse for the row too: 4 to 5 sales/s against 10 to 11 on separate machines, because the network saturates |
| A flag in the service's response and in later requests | Needs a header in every transport, and does nothing for programs that omit it |
| **Leaders name the transactions in their reply frames** | Chosen |

At each grant from a queue of three or more, the resource leader sends the holder and the *next* waiter to every leader. Reply frames that leave anyway carry the latest 16. The next
holder is so known a whole hold time ahead. A connection that gets no frames misses the list, but it sends at once anyway.

On separate machines at 40,000/s, in 4 s phases of single runs, the row sold 14 and 15 per second against 12 without the list, and in an earlier run 12 against 10 and 10. Unrelated latency did not change.
What remains is ten round trips of 3.5 ms, four fsyncs, and the turns of loops that the other checkouts keep busy.
