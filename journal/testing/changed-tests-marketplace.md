# Tests that the marketplace features have changed

| Test | Change | Reason |
|---|---|---|
| `DiagnosisTest.healthIsDownWithoutCoordinators` | Replaced by `onlyTheIndicatorIsDegradedWithoutCoordinators`. It still requires the indicator to report the outage, with and without a resource, and now also that health, liveness and readiness stay `UP` | `DOWN` made probes stop instances that could serve queries. The indicator now waits at most 0.5 s, so the test polls |

## Review

A model that did not write the change compared this list with the commits. The replacement is as strict: both applications must still report the outage, and three more endpoints are checked.
The status `DOWN` of release 0.3 is dropped on purpose, and is an upgrade step. One change was not listed: a case of `MigrationTest` passes the format version to `openConnection`, with the same assertions.
