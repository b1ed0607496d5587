# An unknown outcome expired while its initiator was cut off

**Found by** a model that read the code (K62).

**Symptom.** An initiator got `OutcomeUnknownException`, stayed cut off for over `outcome_retention`, and then got `EXPIRED`.

**Cause.** The group did not know which outcomes were still needed.

**Fix.** An initiator acknowledges each outcome that its caller has learned, in its next frame. The group logs that, and keeps the other outcomes when their segment expires.

**Cost.** 8 log bytes per transaction, and up to 512 KiB per group.

**What is impossible.** Keeping all of them. A crashed initiator looks like one that is cut off, so its outcomes would stay forever, and the state must be bounded. The oldest of 65,536 is dropped.
An acknowledgement is not signed: a false one only limits an outcome to its retention.

**Tests.** `DecisionTest.unacknowledgedOutcomesOutlastTheRetentionAndSnapshots` and `TransactionTest.initiatorAcknowledgesOnlyTheOutcomesThatItsCallerHasLearned`.
