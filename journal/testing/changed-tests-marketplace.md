# Tests that the marketplace features have changed

| Test | Change | Reason |
|---|---|---|
| `DiagnosisTest.healthIsDownWithoutCoordinators` | Replaced by `onlyTheIndicatorIsDegradedWithoutCoordinators`. It still requires the indicator to report the outage, with and without a resource, and now also that health, liveness and readiness stay `UP` | `DOWN` made probes stop instances that could serve queries. The indicator now waits at most 0.5 s, so the test polls |
