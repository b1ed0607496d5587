# A large move stalled unrelated groups on slow links

**Found by** a model that tested the real system. With 100 Mbit/s for each node, the move of 450,000 pending commands made unrelated transactions take over 3 s.

**Cause.** The source sent all pages again every 250 ms and at any group's change of leader, on the connection of the heartbeats. The entry that installs them uses that connection too.

**Fix.** **Partial.** The pages use the connection of snapshots. They are repeated only after a link of 8 Mbit/s would have sent them, or when the target's leader changes.
In one run afterwards, the slowest unrelated transaction took 1,781 ms and 52 begins failed, which is within the script's bounds. But all three groups still held elections. The probable cause is the installation's entry, which a fix would have to split, or send beside the heartbeats without being resent when they overtake it.

**Test.** `ResourceMoveTest.largeTransferIsNotRepeatedWhileASlowLinkMayBeSendingIt`

**Cost.** A lost transfer of 8 MiB is repeated after 8.6 s instead of 250 ms.
