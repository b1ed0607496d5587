# A recovered group did not ask a group that was added after its backup

**Found by** a model that tested [the inquiry of all groups](silent-new-owner-shares-locks.md) on the real system.

**Symptom.** A node was backed up, a group was added, and a resource moved there with a lock. The node was restored and recovered, and an instance claimed the database before that node had reached a peer.
Once the founding groups had answered, two groups owned the resource, a write to the locked row committed, and the status was `healthy`.

**Cause.** `LocationInquiry` took the number of groups at its start. A restored node learns of later groups only from its peers.

**Fix.** Before it ends, the inquiry adds the groups that the node has learned of since.

**Cost.** None beyond that of the inquiry.

**Test.** `ResourceMoveTest.recoveredGroupAsksAGroupThatWasAddedAfterItsBackup`.

**What remains,** by reading. If the restored nodes host every group that their backups know, their inquiry can end before they reach any other node. A backup from before the switch to format version 5 starts no inquiry until then either.
