# The Helm chart had no witness file

**Found by** a model that tested the real system, as the rest of K17.

**Symptom.** A pod whose claim was restored from a snapshot voted at once, so it could [undo a reported commit](../../decisions/consensus/lost-state-detection.md). A node whose witness file was on its data volume had no protection either, and did not say so.

**Fix.** The StatefulSet has a second claim at `/var/cache/quorate`. It outlives the pod, so a restart of all pods needs no other evidence. A node logs a warning if both directories are on one device.

**Cost.** A second volume for each node, and manual steps for an installation of 0.4, because claim templates cannot change. The chart refuses that upgrade and names the steps.

**What failed.** We ran the upgrade against a real API server and StatefulSet controller, without a kubelet. After `kubectl delete --cascade=orphan`, the controller does not replace the old pods: it tries to add the volume to the first, and stops at that error.
Deleting the pods from the highest index down, as a rolling update does, recreated none until all three were gone. From index 0 upward, each came back before the next was deleted.

**Tests.** `scripts/check-kubernetes` and `MarkerWitnessTest.witnessDirectoryOnTheDataVolumeIsReported`. No real volume was restored.

**What remains.** A restore of both claims, and a new machine under systemd. `ForcedRecoveryTest.oneRestoredVolumeLosesNoCommittedEntry` is expected to fail.

| Option for a missing witness file, judged on paper | Verdict |
|---|---|
| It counts as a restore | An intact volume on a replaced machine has the same input. Replacing a majority of the machines at once, or a power loss with volatile root disks, would need a forced recovery |
| The node refuses to start | The same, and no machine could be replaced without an operator |
| The node votes only once every voter has answered | It would stop no restart of all nodes, and is the option to try next. Not built: it needs a new durable state and new voting rules in Raft |
