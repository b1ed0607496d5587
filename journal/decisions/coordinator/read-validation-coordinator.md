# Read validation in the coordinator

Status: current.

## Problem

A branch commits locally before its transaction is decided, so others can read a write that is undone later. An outside trial showed
ordinary JPA code losing committed writes that way. The resource group knows who holds what, so it has to answer one question: did this
read see a write that is or will be undone? [architecture.md](../../../docs/internals/architecture.md#read-validation) has the rules. The answer had to add
no round trip to a branch, and little work on three replicas, while one table's mark can have millions of holders during an outage.

## Where reads are validated

| Option | |
|---|---|
| Log the reads and validate while applying, as the first design had it | Every replica does the work, and a checkout logs about 6 more keys. The undo history decides applied results, so it must be in snapshots, and its size becomes part of the stored format. Not built |
| Validate on the leader when it applies the acquire | No log bytes. But the marks are granted by then even if the read fails, so readers come to depend on a branch that wrote nothing, and two branches in one entry depend on each other's order. Not built |
| **Validate on the leader when the request arrives** | No log bytes and no work on followers. A declined request takes no marks |

The last looks unsafe, because the leader's state can lag. It is safe because a write is visible only after its grant was applied and
answered, and the read precedes the request. What remains is a deposed leader, so every reply follows the commit of a later entry or a
quorum round. Waits for dependencies are unlogged as well: after a failover the client repeats the request with the same positions.
The branch is still synced to its home group, which is all that a deadlock probe needs to find the wait.

A waiting request queues for its locks and waits for its dependencies at the same time. Waiting first would send the reader of a hot row
to the end of the queue only after the holder has left it.

## Holders and waits

A wait must ignore later holders of its key, or a busy table would never let it end.

- Listing the holders on arrival costs a million entries per waiter in an outage. Truncating the list brings starvation back.
- Ordered holder sets make a wait a cursor, but take three times the memory per holder on every replica, also when nobody waits.
- **Counting** was chosen. A wait stores the number of holders, and the leader records only the holders that are granted while a key is
  awaited. A release costs one step per waiter of the key. A read stops waiting at its first undone dependency, since it is repeated anyway.

A mark with one holder is one map entry without an object; reservations now use the same structure. "A table's writers with another index
list" and "every writer" need no marks of their own: a table mark has the table in its high half and the index list in its low half, and a
read expands to the few table marks that are held. Clients hash marks, so indexed values such as e-mail addresses stay in the service.

One resource's state machine, with one write key per branch: CPU for an acquire and its commit with 67 undecided transactions, and heap per
pending undo with 2,000,000 of them. One thread, no log or network, three alternating runs.

| Branch | ns | Bytes |
|---|---|---|
| 0.1 | 185, 229, 234 | 142 |
| No declared marks | 340, 349, 370 | 168 |
| A table mark | 251, 376, 836 | 192 |
| A table mark and three value marks | 555, 556, 569 | 285 |

At 160,000 branches per second, the last row is 0.05 cores more on each of three replicas.

## The undo history

Each resource maps a key to the index of the last undo that released it. Followers keep it too, or a failover would make every read in
progress stale. A group keeps 100,000 keys, and halves its largest history when it has more, so one recovering database does not evict the
others. A fixed table indexed by hash would need no eviction, but at 3,000 undone keys per second and group, 65,536 slots would make
about 0.5% of the keys of a 100 ms old read stale.

Retiring a resource drops its history. A review found that a client which was cut off meanwhile could then have had an old read validated
under the same name, so a new resource's floor is the last retirement in its group.

## Branches without marks

A branch in a log of 0.1, or of a client that uses the older acquire methods, holds one special mark that every mark pattern matches.
Refusing such clients would have broken documented participants. Letting the mark match reads by primary key too would be simpler, but those
branches do take write locks, and during an upgrade every read would then behave like a scan of a busy table.

A node of 0.1 would ignore marks silently, so the wire protocol is at version 2, and peers must have equal versions. Three nodes were upgraded
in turn under a client of 0.1: one pause of 2.7 s, and all 5,668 acknowledged commits were kept. A transaction that was open throughout
rolled back, which was not expected: the new majority consists of restarted nodes that have met no running one, so none knows the time (R12).

## Two defects found by review

- A declined acquire was answered before its sync, so its `READ_ONLY` vote could overtake a lost sync and be dropped. Remembering votes of
  non-members would have changed how old logs replay. Every reply but a failure now waits for the sync.
- The limit on waiters decided applied results without a test. `StoredConstantsTest` pins all eight such constants.

## Tests

`ReadValidationPropertiesTest` compares every result, and the moment of each reply, with a model that lists dependencies, so it also
detects needless waits. The simulator's branches and local writers read under all faults, checked by `ValidReadsSeeNoUndoneWrite`.
Writing the tests showed one omission: a wait for dependencies outlived the rollback of its own transaction.

Each rule was removed in turn. The last column counts the failing seeds of 150, where the simulator was run.

| Removed | A test that fails | Simulator |
|---|---|---|
| Marks are held | 11 tests | 133 |
| Another index list matches | The property test | 27 |
| Branches without marks are dependencies; are in the history | The property test | 69; 10 |
| A write lock's holder is a dependency | The property test | 110 |
| An undone dependency makes the read stale | `rolledBackDependencyIsAwaitedUntilItsUndoIsApplied` | 108 |
| The history of locks; of marks | The property test | 30; 25 |
| Later holders are ignored | `laterHolderOfAMarkMayWaitForTheReaderWithoutADeadlock` | 37 |
| The reader's own release is ignored | The property test | |
| Snapshots keep marks; raise the floor | `snapshotKeepsTheMarksAndRaisesTheFloor` | 17; 0 |
| Eviction raises the floor | `evictionRaisesTheFloor` | |
| A position beyond the log is stale | `positionBeyondTheLogIsStale` | |
| The quorum round of a check; of a declined acquire | `leaderWithoutAQuorumValidatesNothing` | 0 for a check |
| Probes follow dependencies | `deadlockOfAReadAndALockAcrossGroupsHasOneVictimWithoutAnyTimer` | |
| Another branch's grant is reported | `staleReadReportsAnotherBranchWheneverThatWasGranted` | |
| A snapshot of 0.1 restores the special mark | `logAndSnapshotOfFormatVersion1StillAgree` | |
| A declined acquire waits for its sync | `declinedBranchCannotVoteBeforeItIsAMember` | |
| 50,000 waiters | `resourceQueues50000Waiters` | |

## Limits of the design

- The coordinator sees grants, not local commits. The first version reported only another branch that was granted after the read, and so missed
  one that was granted earlier and copied the value later. It now reports any other granted branch, and stores no grant indexes. The cost is a
  40001 where a stale read of a second branch would have been equal when repeated.
- A check holds nothing. Its wait is not prolonged by later holders, but a writer of a row that is never free has to queue in a transaction.
- A committed dependency with deferred work is awaited until that work is applied, although its outcome is known earlier.
