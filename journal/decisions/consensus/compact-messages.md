# Variable-length counters in Raft messages

Status: current.

**Problem.** At full size, the coordinators' links are the scarce resource. Temporary counters showed what nodes send each other per checkout, at 10,000/s on a 1 ms link with `memory` participants.
An entry has only about 200 bytes of commands, so the fixed fields of the Raft messages were larger than the commands that they carried.

| Per checkout, one run each | Fixed fields | Variable-length counters |
|---|---|---|
| Entries; their bytes | 2.7; 556 | 3.0; 562 |
| Append requests; their bytes beside the commands | 5.4; 965 | 6.1; 468 |
| Append responses; their bytes | 2.1; 264 | 2.5; 152 |
| Messages between groups; their bytes | 6.9; 385 | 7.6; 405 |
| **All bytes between nodes** | **2,727** | **2,150** |
| Writes to peers | 1.42 | 1.56 |
| Coordinator CPU (µs) | 313 | 304 |

The second run had shorter turns, and so more messages. Each request is 103 bytes smaller, and each response 65. No gain in time was measurable on one machine.

**Decision.** From format version 5 on, terms, indexes, ids and lengths take seven bits per byte. Random numbers and clock readings keep eight bytes. No field is omitted: each message still carries
the evidence against an outdated disk. The stored formats are unchanged.

**A wrong guess.** I first chose the form by the cluster's format version alone, since nodes of release 0.4 are refused at version 5. But they are refused only when they open a connection. One that starts on an empty disk accepts the leader's,
and is documented to exit at the first entry. It could no longer read that entry, and kept running. So the node that has opened a connection uses the compact form only after it has received one. `CompactMessagesTest` covers that, and
the real release 0.4 exits again.

## What gained nothing

| Attempt | Result |
|---|---|
| The answer to an enlistment waits for the next packet, since [the early acceptance](../coordinator/early-acceptance.md) precedes it | Writes to peers per checkout on loopback: 0.48 against 0.32 and 0.47 at 24,000/s, and 14.2 against 12.9 and 15.4 at 2,000/s. Nearly every turn writes to both peers anyway. It would also delay grants behind a follower with a slow disk |
| 128 deliveries in flight between two groups instead of 32, on a 10 ms link | A command waited 0.17 ms for its delivery instead of 0.37, and an acquire still took 4.5 ms longer than a begin, against 4.3. There were 18% more deliveries |
