# The gateway of a paused service kept taking its callbacks

**Found by** a model that tested the real system (gateway/04).

**Symptom.** Confirms took up to 109 s beside a healthy instance.

**Cause.** Each callback held its lease for 30 s, and its repetition could return to the same gateway.

**Fix.** After 1 s without a response, `ServiceProbe` sends `OPTIONS`. While that is unanswered for over 1 s, confirms and cancels fail at once, as for a killed service. A rule without a probe could not tell a paused service from a slow provider. An instance that answers but cannot reach its provider is not detected.

**Test.** `CallbackActionTest`.

**Cost.** The callbacks of the first 2 s wait for one lease. A slow callback causes one more request.
