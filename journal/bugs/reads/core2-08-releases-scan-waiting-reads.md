# Each release visited every waiting read

**Found by** a model that tested the real system (core2/08).

**Symptom.** 50,000 reservers and 20,000 waiting checks stalled all groups for 2 to 11 s.

**Cause.** `DependencyWaits.reportReleases` did work in the product of holders and waiters.

**Fix.** `AwaitedKey`, as in bug-stress-11-waiting-reads.md.

**Test.** `AwaitedKeyTest`. It tests the new class, so only the script was seen failing on the old code.
