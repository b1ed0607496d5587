# Group time

Status: current.

## Problem

A transaction must not commit after its timeout, whatever happens to leaders and wall clocks, and a failover should not
time out the undecided ones. So the time in log entries must advance at least as fast as real time, and not much faster.

## First design: one-way readings

Appends and votes carried the sender's group time, and a replica kept the maximum offset to its monotonic clock. We knew
that a reading is as old as its message, judged the loss to be a network delay, and gave the invariant that much slack.

That was wrong. The whole-system simulator found transactions that committed up to 500 ms late, in about 1 of 1,000
seeds: all replicas restart, one receives a delayed append of the dead leader, and the downtime vanishes. A paused
process with a message in its socket buffer does the same, without bound. The slack had hidden it from Raft's own test.
A second flaw, found by reasoning: a maximum over all time accumulates clock drift, 30 s a week at 50 ppm, and would
release it at the next failover.

## Options

| Option | Verdict |
|---|---|
| Accept a reading only if an echoed timestamp shows that it is fresh | Still loses the threshold at each election, and never works on a network slower than it. |
| **The follower sends its monotonic time, and the leader returns "my time at receipt minus yours"** | An upper bound that does not age. Needs no threshold. |

The bound is tied to a random id of the process run. The leader keeps the lowest sample and lets it rise by 1 ms per
response, which filters out its own pauses and follows drift. Votes use the same exchange.

The invariant `GroupTimeKeepsPace` now has no slack. In simulation with a 2 ms round trip, a failover moves group time
ahead by at most 5 ms. The cost is 40 bytes per round trip, and a follower needs one round trip before it has a bound: if
a new leader dies within it, time jumps and undecided transactions roll back, which is the safe side.

A bound counts only if it derives from the term of the last entry or a later one. An isolated replica's older bound may
have missed a jump.

## One crash after a change of leader

That safe side was too wide. A review killed the new leader of an idle group 0 and 20 ms after a transfer, and time jumped in 20 of 20
seeds: its first entry carries no bound, and the next heartbeat was 50 ms away.

| Option | Verdict |
|---|---|
| A heartbeat as soon as the first sample exists | Shortens the window to a round trip, but leaves it |
| The voter's clock reading in the vote | Changes the wire format, and misses the follower whose vote came late |
| **Require a bound from the term of the last command, not of the last entry** | A leader's first entry is empty and starts no timeout. It proposes commands only after a majority has answered, so they carry bounds to that majority |
