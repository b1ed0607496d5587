# An advisory lock or a local setting outlived its owner in the SDK

**Found by** a model that tested the real system (vendors/21).

**Symptom.** A pooled connection kept the lock of a failed branch. The conformance tests also showed that `SET LOCAL` reached the branch's later queries, which then wrote to another schema.

**Cause.** A failed branch refuses the unlock, and returned its connection. Releasing a savepoint keeps its local settings.

**Fix.** A failed branch destroys its connection after a change of the session or unknown code. So does a successful one whose changing client is unreleased. A local commit restores the settings that it has changed.

**Test.** `conformance.test.ts`: the scenarios with `pg_advisory_lock` and `search_path`.

**Cost.** A new connection after such a failure, and two round trips for each local setting. A `SET LOCAL` inside a function is not seen.
