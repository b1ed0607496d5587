# Recovery of a replica that lost state

Status: current.

## Problem

Stop replica C, commit on A and B, kill both, wipe B or restore its backup, start B and C. Textbook Raft elects a leader
and loses the entries. A replica with lost state can also vote twice in one term, or acknowledge an old leader after it
had promised a newer term. Yet a replica that merely crashed must vote at once.

## Options

These were compared by working through interleavings; only the last was built.

1. **A "recovering" flag, cleared once caught up from a leader that a quorum confirms.** Unsafe with five replicas. B
   votes for C in term 8 and loses its disk. It recovers from A, the leader of term 7, confirmed by D and E. Then D votes
   for C, who counts B's old vote and wins, while A commits with B and E. C lacks those entries.
2. **The flag plus a vector of incarnations on every message,** so that D's vote tells C to discard B's. Safe as far as we
   can see, but it changes every quorum rule, must order incarnations that a wiped disk cannot number, and needs a new
   argument for its interplay with membership changes.
3. **The incarnation is part of the voter's identity in the membership.** A replica that lost state is a new server and
   the old one has crashed for good. Raft already tolerates that, and already knows how to add a server. No quorum rule
   changes, and there is no flag to clear. In the example, B's replacement needs a committed membership change, which C's
   log would lack.

## Details that matter

- **One step is not enough for an odd number of voters.** Replacing B1 by B2 in {A, B1, C} allows the disjoint quorums
  {B1, C} and {A, B2}. So B1 is removed first, and then B2 is added.
- **Two steps are wrong for an even number.** The first plan removed every lost voter at once. With two of three disks
  lost one after the other, that shrinks the group to {A}, which commits with one copy. With an even number a direct
  replacement is safe, because each quorum holds more than half of the shared voters. Together the two rules never lower
  the quorum size.
- **The candidate's membership decides who may vote.** A replica that refused until it had seen its own promotion could
  block the election that would deliver it.
- **Random incarnations have no order,** so the leader accepts a different one only in a response to a later round.
- **A new incarnation keeps the salvaged log.** It is a log that some server could have, so it is safe, and
  `quorate recover` may need it.

## Disks that look intact

A block-level restore and a repeated `init` keep the incarnation. Peers remember (incarnation, term, index, committed
index) of each other, and every message carries the recipient's. The claim has to be one that an honest replica can
never violate. "Last index never decreases" and "last position never decreases" both fail, because uncommitted entries
get replaced. Two claims hold: an index acknowledged in a term stays for that term, and a committed one stays forever.
The invariant `NoFalseRecovery` checks that no crash ever costs a vote. It also turned out to be the most sensitive
detector of a missing fsync.

Followers never hear each other, so the leader distributes the table twice a second. In the test above, that is how C
knows about B.

## When a majority went back in time

A client's position proves the loss only in some cases. A higher term usually means that this leader was replaced, so the
group halts only if a quorum round that starts afterwards still confirms it. Halting is a message and a durable flag, not
a log entry: replicating an entry would overwrite the one replica that may still have the data.

Forced recovery starts an epoch. Old replicas may have applied entries that the survivor lacks, so they cannot be
repaired by appends; they delete themselves and rejoin empty, through the same path as a removed member. The epoch
includes the node id, so recovering on two survivors by mistake ends in one group.

## Evidence

`RecoveryTest` runs the test above for seven disk faults, and its counterpart. `ForcedRecoveryTest` covers halting and
epochs. [The core's entry](consensus-core.md) lists which tests fail when each rule is removed. The argument for safety is
the reduction to Raft with single-step membership changes; it has been simulated, not model-checked.
