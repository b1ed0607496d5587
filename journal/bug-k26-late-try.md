# A try that arrived after 17 minutes was never cancelled

**Found by.** A model, reading the code (K26).

**Symptom.** A try throws while its request is still in transit, and that arrives after the last cancel. The reservation stays.

**Cause.** The record was deleted after 11 cancels.

**Fix.** Partial. There are now 23 cancels within 48 days, so a failed try keeps its row that long.

No complete fix has bounded state. The instance cannot tell a lost request from a delayed one, and a cancel does not say whether it found a
reservation. For any last cancel there is thus a run, identical up to then, in which the request arrives later. Only the external system can
close that, by refusing a cancelled key, and `docs/tcc.md` says when it must. Cancelling without an end would leave a permanent row for each
exception of a try, and no action could ever be removed.

**Test.** `TccParticipantTest#swallowedFailureOfTryRollsBackAndIsCancelledRepeatedly`.
