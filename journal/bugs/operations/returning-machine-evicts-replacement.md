# A returning machine takes the vote from its replacement

**Found by** a model that tested the real system. Two processes with one node id caused 235 membership changes in 10 s.

**Cause.** Every claim of another address got a higher version, and a leader admits any incarnation that answers. These options were rejected by reading the code:

| Option | Obstacle |
|---|---|
| Refuse a claim whose version is lower than the known one | A node that has moved, or has an empty directory, sends such a claim too |
| Refuse another address while the link to the known one works | A link adopts the connection that a lower id opens. A node that has moved would keep its previous address alive |
| Never admit a replaced incarnation again | The two still take the address from each other |
| Put the sender's address into `Hello`, and refuse another one while a connection with the known one answers | Two peers can know different addresses, and then never agree. It also misses two processes with one host name |
| Refuse a replaced disk for good | A node that once started without its volume could never return to it |

**Fix.** `Hello` and `Welcome` name the process: when its directory was created, when it started, and its address. A node refuses a process while a higher one of that id has an open connection, and closes the lower one's connections.
All nodes use that order, so they agree without a message. A refusal makes the node probe the higher process, so the idle connection of a failed machine ends after about a second. The status names the refused address.
The creation time is the birth time of the `lock` file, so nothing new is stored. Wrong clocks only select the other process.

**Cost.** An empty node that is started by mistake with a running node's id replaces that node until it is stopped. A pause of the newer process for over a second lets the older one in, for one replacement each way. A node of 0.4 takes no part.

**Tests.** `DuplicateNodeTest`. On separate processes, the tester's script then saw no membership change in 10 s, and no failed transaction after the kill of either other node.

**An empty process beside the only intact disk.** A model then stopped two nodes, started an empty replacement of one, and let that machine return. The status advised stopping the older process, which would have led to a forced recovery. Without a leader, it now says to keep both directories.
With one node down, the leader also removed the vote of an intact node when an empty duplicate connected. That change could not commit, so the group stayed down after the duplicate had stopped. The leader now starts it only with a reachable quorum of the remaining voters.
The tests are `DuplicateNodeTest.statusWithoutALeaderDoesNotAdviseToStopTheIntactProcess` and `RecoveryTest.leaderWithoutAQuorumKeepsTheVoteOfALostDisk`.
