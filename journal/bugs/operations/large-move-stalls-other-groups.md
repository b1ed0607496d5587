# A large move stalled unrelated groups on slow links

**Found by** a model that tested the real system. With 100 Mbit/s for each node, the move of 450,000 pending commands made unrelated transactions take over 3 s.

**Cause.** The source sent all pages again every 250 ms and at any group's change of leader, on the connection of the heartbeats. The entry that installs them uses that connection too.

**First fix.** The pages use the connection of snapshots. They are repeated only after a link of 8 Mbit/s would have sent them, or when the target's leader changes.
In one run afterwards, the slowest unrelated transaction took 1,781 ms and 52 begins failed, which is within the script's bounds. But all three groups still held elections. A later run had 609 failures, 4,160 ms and 45 further terms.

**Second fix.** The installation's entry was the cause. An entry of 1 MiB now uses the connection of snapshots too. The leader sends it when all earlier entries are acknowledged, and its heartbeats name the entry before it, so neither can be rejected.
Followers are unchanged, so those of 0.4 take part. In two runs no transaction failed, and the slowest took 1,331 and 1,375 ms. One term passed in each; the logs of the second show a transfer, because the sending leader was judged slow.
With the threshold lowered to 150 bytes, seeds 730,000 to 733,999 of `RandomFaultTest` passed. Four moves of 200,000 commands among two nodes of 0.5 and one of 0.4 caused no election and no failure.

**Not built.** The target group still waits for that entry, and a resource over 8 MiB is refused before any change. Both need an installation in several entries, whose partial state every snapshot and leader would have to carry.

**Tests.** `ResourceMoveTest.largeTransferIsNotRepeatedWhileASlowLinkMayBeSendingIt` and `BulkEntryTest`.

**Cost.** A lost transfer of 8 MiB is repeated after 8.6 s instead of 250 ms. An entry of 1 MiB or more is not pipelined, which adds up to two round trips with their fsyncs. If it is lost while the follower stays reachable, it is repeated after 1.3 s, or 3.1 s for 8 MiB.
