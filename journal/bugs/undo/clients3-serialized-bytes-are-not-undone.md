# Bytes of `Types.OTHER` survive a rollback

**Found** by a model, following a tester's lead on the real system. The undo was parked.

**Cause.** The capture took the parameter for the stored value, but Connector/J stores its Java serialization.

**Fix.** Such a value counts as unknown, so the row is read.

**Test.** `ParameterEquivalenceTest.bytesThatTheDriverSerializesAreUndone`
