# The lock-first branch protocol

Status: current.

**Problem.** Seata runs the SQL, then asks for the global lock while it holds the database's row lock, and
polls on conflict. The waiter then blocks the holder's undo (fault case 41), and one hot row takes the
connection pool with it: 1 to 2 commits/s when 5,000/s are offered. On SQLite, with its single writer, even an
uncontended consensus round inside the write transaction would cap a database near 1,000 branches/s.

**Decision.** Ask for the locks before touching the rows. The request registers the branch, and the sync to
the home group runs in parallel with the resource group's own round, so a branch costs one round, not two.

## Changes to the starting design

**Votes are relayed, not logged twice.** The design logs a vote in the resource group and again in the home
group. The resource group needs it only to know whether an undo needs a barrier, and the outcome can tell it
that. So the resource leader passes the vote on and answers the client when the home group has logged it.
That removes 4 of 26 commands per checkout and the PREPARED state of a participation. Checked in the
exhaustive one-branch model, changed to match: 15,197 states, no violation, and each of the six mutations of R1
to R6 is still detected. The model does not cover the deletion of barriers; the simulator does.

The cost: a FAILED vote frees that branch's locks one round later than before, through the outcome. And a
rollback that overtakes the last vote asks for a barrier that turns out needless. The home group reports such
a vote as late, and the resource group then schedules the barrier's deletion after the undo.

**State is per transaction and resource, not per branch.** R7 undoes all branches of a transaction in one
database together, so nothing needs a lock count per branch. A sync has three answers instead of an outcome:
ACCEPTED, REFUSED (an outcome will follow) and NOT_MEMBER (none will, ever). NOT_MEMBER is a stable fact, so a
discard is safe whenever it is applied.

The first sketch of the outcome carried only a count of prepared branches. A late branch of a decided
transaction would then receive the outcome again and look like a prepared branch without an undo record, which
raises the data-loss alert. So the outcome names its branches, and is intersected with those granted.

**Every acquire syncs**, not just the first of a branch. It runs in parallel with the request's own round, and
the leader needs no table of accepted branches to rebuild after a failover.

**The log holds 64-bit hashes of keys.** A collision only makes someone wait. The lock table becomes a
primitive map that the collector never scans. The leader keeps the readable key of waiting requests for the
console.

**A repeated request is an independent waiter.** Matching it to the earlier one needs a request identity
across connections. Re-entrancy does the same for free: when a transaction gains a key, its other waiters pass
the queue. I first re-examined only the waiters of a key's *sole* holder, and the property test left a
grantable waiter queued at entry 40 of its first seed. My first fix, advancing the queues after an immediate
grant too, did not help: the transaction was one of several reservers. Now every grant re-examines the
grantee's own waiters.

**Commit clean-up is a queue of eight-byte ids**, and a finished batch is logged as one position.
