# A group stops after it promotes a lost learner

**Found by** a model, with seed 45,633 of the Raft simulator. K66 is that test's exemption of the state.

**Symptom.** A learner and one of three voters lose their disks while the learner's response is in transit. The leader promotes it, and two of four voters remain.

**Why no fix exists.** Let D replace B in {A, B, C}. When that has finished, {C, D} must be a quorum, because the group tolerates the loss of A. So {A, B} must have stopped acting as one, at some step of A or B.
That step depends only on messages that C and D sent earlier. Let both lose their disks just before it. A and B take the same step, and no quorum is left. The argument holds for any protocol.

**Rejected by reasoning, not built.** The leader could revert a promotion that is not committed. That is safe within its term, but it only moves the step to the commit, and a leader that has stepped down cannot do it.

Nothing is lost: a forced recovery on the leader keeps every committed entry.

**Test.** `ForcedRecoveryTest.lossOfALearnerAndAVoterDuringAPromotionNeedsNoRecovery` is expected to fail.
