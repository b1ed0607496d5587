# Compact participations

Status: current.

**Problem.** Granting and resolving branches was a sixth of a saturated node's CPU. Each grant built two records, a grant record and three arrays on every replica, and updated three hash tables of two
arrays each. A commit followed five pointers in a row, at 160 ns per cache miss. The objects of all open transactions also survived each collection.

**Roofline.** A branch needs three cache lines: its entry in an index, its record, and its key's entry in the lock table.

## Design

A participation that has only a few write locks and marks, and has never waited, is a slot of 24 words in one array per resource. Only a grant and a plain commit work on that form. Any other event first converts
it to the object, and then takes the existing code. So the rules have one implementation, and the stored format is unchanged. `CompactParticipationsTest` compares both forms after each of 30,000 random commands.

| Choice | Reason |
|---|---|
| The last freed slot is reused first | A ring would be sequential, but would touch four times the memory, and copy records that outlive it |
| Keys and values share one array (`LongTable`) | One cache miss instead of two. It also stores no reference, so the collector's write barrier does not run |
| Marks are indexed on the first read that asks for one | Marks conflict with nothing, so a follower never needs their holders, and neither does a leader without reads |
| At most 4,096 slots per resource | It bounds the pause of that indexing, and of capturing a snapshot. Larger backlogs stay objects, which a snapshot shares |

Reservations and amounts always use the object.

## Result

By itself it saved 4% of the module's CPU at 150,000/s and 14% at 9,000/s, and a third of a follower's allocation. See [the measurements](../../measurements/state-machine-cpu.md#second-round).

**The wrong guess** was that this alone would halve the apply. The three remaining misses still followed each other. Its larger use is that their addresses can be computed, which allows [prefetching](prefetching.md).
