# A restored or truncated disk can vote

**Found by** a model, reading the documents.

**Symptom.** A replica that has lost acknowledged state votes, if no reachable peer, client or database remembers more.

**Why no fix exists.** In each case the directory equals one that a tolerated event leaves, and after that event on all nodes the group must serve again.

| Loss | Has the same files and attributes as |
|---|---|
| A block-level restore | A power loss at the time of the snapshot |
| Damage to the last batch | A torn write of that batch |
| `cp -a` in place, of a copy from the running node's last second | A kill at the time of the copy, and then a `chown`, as Kubernetes does at each mount |

Replacing the marker at every batch would reveal the third case. That was not built: it adds a directory sync to every write, for a copy of a running node that the manual does not allow.
The manual's backup stops the node, and the next start replaces the marker.

`journal/bugs/consensus/raft-03-restored-majority-sends-orders.md` has the detection through witnesses, and the unique ids.

One restored volume of three suffices. Nodes 1 and 2 commit while node 3 is down, node 2 is restored, and nodes 2 and 3 start. Those two, and every database, then hold exactly what they would if node 2 had lost power at its snapshot and nothing had committed.
In that history they must serve without node 1. So a fix needs a witness outside the majority in every commit, or must give up serving after a restart while one node is down.

**Partial fix.** That argument overlooked the node's other volumes. A [witness file](../../decisions/consensus/lost-state-detection.md#restored-volumes) outside the data directory now reveals a restore on the same machine.
`MarkerWitnessTest` covers it. With loop devices, the reproduction of K17 then kept the balance, and the group refused to serve. It still fails once the witness file is deleted too.
The regression script raft/03 restores all three volumes and expects a halted group. Its replicas now stay recovering instead, with both balances right, so that expectation is outdated.
With the witness files deleted it passes as before. With them, a forced recovery of one restored node brought all three replicas back.

**Test.** `ForcedRecoveryTest.oneRestoredVolumeLosesNoCommittedEntry` is expected to fail. `WitnessedPositionTest.restoredGroupWithoutWitnessForgetsLaterTransactions` pins the result for a whole group.
