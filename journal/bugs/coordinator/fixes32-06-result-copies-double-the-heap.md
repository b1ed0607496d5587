# Copies of received values doubled the heap

**Found by** a model, testing the real system (fixes32/06).

**Symptom.** A transaction that loaded 600 `bytea` values of 1 MB exhausted a heap of 1 GiB. It is a regression of the fix of clients7/08.

**Cause.** The replay log kept a copy of each value, and is bounded by its number of entries.

**Fix.** `ResultCopies` keeps the SHA-256 digest of a `byte[]` or buffered `Blob` of over 1,024 bytes.

**Cost.** One hash of each such value, which was not measured.

**Test.** `ResultCopiesTest`.
