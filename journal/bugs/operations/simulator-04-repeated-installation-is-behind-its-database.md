# A repeated installation refused its database as "ahead of the group's log"

**Found by** the simulator's combined run, which a model wrote, in seed 49005338.

**Symptom.** A backup had a resource frozen in its source and not yet installed. After the restore and the forced recovery, the target refused the database, and `resources move` never finished.

**Cause.** The source repeated the transfer. An installation continues the checkpoints from the freeze, so its offset cancelled the index jump of the target's recovery. But the lost installation had issued later checkpoints.

**Fix.** From format version 5, a freeze records its Unix time. If that precedes the target's last forced recovery, the offset is at least 0, as if the recovery had followed the installation.
The resource then also counts as unconfirmed, so the target asks whether the lost installation had moved on.

| Rejected on paper | Reason |
|---|---|
| Raise the offset of every installation in a recovered group | Each later move to that group would wait for all groups |
| Let the first claim raise the offset, as after a rebind | It would also accept a database that is ahead of a restored log |

**Cost.** One field in the freeze. A source whose clock is ahead by more than the time between the freeze and the recovery causes the former refusal, whose error advises a rebind.

**Tests.** `ResourceMoveTest.repeatedInstallationAcceptsTheCheckpointsOfTheLostOne`, and the seed in `SimulationTest`.
