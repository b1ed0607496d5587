# A stream parameter was truncated to its type code

**Found by** a model, testing the real system.

**Symptom.** `setObject(index, stream, Types.BLOB)` stored 2,004 bytes.

**Cause.** The third argument of every stream setter was taken for a length.

**Fix.** `setObject` buffers the whole stream.

**Test.** `ParameterEquivalenceTest.streamsKeepTheirLength`.
