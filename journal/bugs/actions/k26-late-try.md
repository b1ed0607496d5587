# A try that arrived after 17 minutes was never cancelled

**Found by.** A model, reading the code (K26).

**Symptom.** A try throws while its request is still in transit, and that arrives after the last cancel. The reservation stays.

**Cause.** The record was deleted after 11 cancels. A first fix made that 23, or 48 days.

**Fix.** There is no last cancel. The cost is a permanent row for each try that throws anything but `TryRejectedException`, and 25 cancels
in its first year. No fix has bounded state: the instance cannot tell a lost request from a delayed one, so for any last cancel there is a
run, identical up to then, in which the request arrives later.

A lead of `journal/testing/testing-clients2.md` was confirmed here: an undeclared checked exception left the record `RUNNING`. It is now `FAILED`.

**Test.** `TccParticipantTest#swallowedFailureOfTryRollsBackAndIsCancelledRepeatedly` and `#checkedExceptionOfTryIsStoredAsItsEnd`.
