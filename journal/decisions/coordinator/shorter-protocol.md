# A shorter protocol

Status: current.

**Problem.** In release 0.3, one Spring checkout logged 38 records and sent 40 messages between leaders. Every acquire enlisted its branch again, every vote was relayed and logged, and a
group sent messages to itself. `CheckoutCostTest` reproduced both counts with production clients and simulated nodes before any change.

**Roofline.** The home group must log the begin, the decision, its second entry (R12), and that it may forget the outcome. Each lock request needs one record. Each resource in another
group needs an enlistment and an outcome, and an answer to both. With six lock requests and two such resources, that is 14 records and 8 messages. The acknowledgement of R9 is the 15th.

## What each step gained

| Step | Log records | Messages between leaders | Other effects |
|---|---|---|---|
| Release 0.3 | 38 | 40 | |
| A branch enlists once (R1) | 29 | 22 | A later acquire waits for one group instead of two |
| No quorum round before a batch (R8) | 29 | 22 | One round less for each undo, and half the rounds of an idle resource |
| The home group sends itself nothing (M3) | 26 | 16 | The entry that commits grants the next waiter |
| Receipts replace votes (M4) | 22 | 8 | A commit no longer waits for the last vote, or for any resource group |
| A covered branch sends nothing (M5) | 21 | 8 | The commit request no longer follows an acquire |
| Six acquires instead of twelve, from the wrapper | 15 | 8 | |

The rows are counts of that test, which scripts the example's requests. They exclude phase two and batching.

Their effect on CPU is in [the state machine's CPU](../../measurements/state-machine-cpu.md).

## Design choices

**No flag at the enlistment.** The proposal marked a branch as implied when it enlisted, so it had to know in advance that it would defer no work. Here the vote has the flag. The home group
compares the sum with the members that have no vote or that one, so a deferred or read-only branch just keeps the sum from matching until its vote arrives. A transaction whose members have all
voted is decided as in release 0.3. That fallback is why a transaction can span the format switch.

**No new header.** A receipt has a sum only at format version 4, at which no caller of release 0.3 remains. One that does remain, because it uses no coordinator, refuses the receipt and rolls back.
I first meant to signal support in the sign bit of the call id, but release 0.3 uses all 64 bits.

**Unpredictable branch ids.** A caller sees the id of a callee's only branch in the sum, and the output of `ThreadLocalRandom` reveals its state. Ids and tokens now come from SipHash in counter mode, under a key from `SecureRandom`.

**The rollback carries the held votes.** Treating them as late votes was simpler, but every undo would have written barriers first, and no undo could have detected a lost record. The leader
edits the outcome before it appends it. It may do so only for the first outcome, and an accepted entry in `EnlistedBranches` proves that no earlier one exists.

**A rollback in the home group still uses a delivery.** Any command can roll a transaction back when it is applied, so the leader could not add its held votes in time. Only the commit resolves locally.

**Covered branches need a branch of the initiator in that resource.** Otherwise an initiator could invent a prepared branch in another service's database, whose undo would be parked as lost.

## Rejected

| Option | Why |
|---|---|
| Announcing a branch before its first write, so that the enlistment overlaps the SQL | Not built or measured. Both participants of the checkout request their first lock before their first statement, so nothing is there to overlap, and each branch would cost another request |
| Sending no vote for an implied branch, or delaying it in the client | A rollback would treat the branch as unvoted: barriers, no detection of a lost record, and a barrier that stays after a lost report |
| Presumed abort without enlistments | The model's counterexample: a proxy repeats a call, the second execution returns an empty receipt, and the only debit is undone |
| A commit in one round | Equal disks would have to mean both outcomes after a power loss (R12) |

## What it costs

- A repeated call rolls back up to 250 ms later, and a closing client can wait as long for the answer to a vote.
- A transaction that lasts over 250 ms after a vote has it relayed and logged, as before.
- A barrier stays if the initiator of a covered branch dies or abandons its transaction, and the report of that undo is lost too. It is one row, as for any branch that never votes.
- A covered branch that is unfinished at the commit request rolls the transaction back at once. The commit used to wait 3 s for its vote.
- The diagnosis of a quick rollback no longer names a branch without a vote. That of a timeout can name one that voted in its last 250 ms.

## Wrong guesses

- I refused an implied vote at format version 3, because no correct client would send one. A node that is recovered from an empty disk has version 3 while its clients remember 4, and every commit
  failed with `VOTE_MISSING`. Version 3 now relays such a vote as `PREPARED`, and ignores the sum and the covered branches.
- The diagnosis of a slow branch depended on the time at which the home group logged its vote. The resource leader now records that time.
- The quorum round before a batch also let the previous report be applied, in the tests' perfect log. The dispatcher now waits for that if the report has blocked deletions.

## Mutations that the simulator finds

The first failing seed is counted from 12000001.

| Removed rule | Seed | Invariant |
|---|---|---|
| A grant waits for the acceptance | 6 | `OutcomesAgree` |
| The outcome deletes the acceptance | 12 | `OutcomesAgree` |
| It does so at its append, and not at its apply | 8 | `NoUndoRecordRemains` |
| The leader check needs a quorum round | 227 | `ReplacedLeaderConfirmsNothing` |
| A refused local enlistment grants nothing | 9 | `ValidReadsSeeNoUndoneWrite` |
| The commit resolves the local resources | 3 | `LocksExclude` |
| The sum must match, and not only a subset | 1 | `LocksExclude` |
| The sum must match, and not only the count | 8 | `CreditsAreApplied` |
| Deferred work is never implied | 8 | `CreditsAreApplied` |
| A rollback includes the held votes | 11 | `BarriersOfEndedBranchesAreDeleted` |
| A covered branch locks the earlier record | 9 | `EveryTransactionSettles` |
| An unfinished covered branch prevents the commit | 113 | `CommitIsComplete` |
| A covered branch votes after a rollback | 16 | `BarriersOfEndedBranchesAreDeleted` |
| Declarations change only without participations (D1) | 11 | `CommitIsComplete`, through `LockHoldersShareDeclarations` |
| A grant under outdated declarations is repeated (D2) | 71 | The same |

Never relaying a held vote passed 300 seeds, because the commit then times out. `ImpliedVoteTest` covers that. The simulator's instances do not model D4 and D5, which are rules of the wrapper.
