# The begin travels with the first acquire

Status: current.

**Problem.** A `@GlobalTransactional` method waited for its begin, and then for its first acquire: two replicated entries in series, usually in the same group, because a client begins in the
group of its first resource. Nothing before the first local commit or call needs the id. The roofline is one wait, one frame and one entry.

| Option | Verdict |
|---|---|
| Lease ids, or begin transactions ahead | A client cannot know that it has just been partitioned, so its begin succeeds on the minority side. The model `deferred_begin` shows that in two steps |
| Send the begin at the method's start, and wait at the first acquire | It hides the wait only behind earlier SQL, and keeps the frame, the entry and its fsync |
| One request, which the leader serves in two entries | It counts as one wait, and saves only two hops |
| One request and one reply, with a new log command | Every refusal of an acquire would have to carry the id, and a queued acquire would hide it for its whole wait |
| **Two requests in one frame, and a predicted id** | Chosen |

The leader knows the next id: the applied sequence number plus its unapplied begins. So it logs an ordinary acquire under that id in the begin's entry, and no stored format changes. If that
entry is lost, so is every later one. The begin keeps its own reply, admission, timeout and move to another group, so the two bounds of a begin hold for the first acquire.

**One answer for every irregular case.** If the begin is refused or repeated, is in another frame, or is the first of a term (whose start skips sequence numbers), the leader
answers the acquire with `INVALID_REQUEST`. The client then sends it again with the id. Binding the acquire to a begin *of the same batch* matters: with a lookup by token alone, a
grant could belong to a later transaction of that token than the id that the client has.

**Duplicates.** A repeated begin would be blocked by the locks of its own first copy. So the logged initiator token is random per transaction, and the leader indexes it in memory.
A begin that moves to another group repeats its old token in the background, and rolls that transaction back with a vote, which also deletes its barrier.

**Overload.** A refusal now follows the SQL before the first acquire. So for 1 s after a failed begin, each begin precedes its method again. At format version 3 it always does.

**Cost.** Log lines before the first request have no id. A transaction that fails before that never reaches the cluster, and so is not in the console.

**Result.** The checkout went from 8 waits to 7. Without the token index, `repeatedBeginFindsItsTransaction` meets its own duplicate, which is the model's counterexample. Without the
background rollback, `abandonedBeginReleasesItsLocks` fails. The random simulation cannot see either, because they only cost time.

**Tests.** `DeferredBeginTest`, `CheckoutWaitTest`, and 30% of the simulator's transactions.
