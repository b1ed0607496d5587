# The scan of undo records exhausted the heap at startup

**Found by** a model, testing [an earlier fix](operator7-01-03-changed-reservable-columns.md) on the real system (fixes30/01).

**Symptom.** With 100 unsettled records of 3 MB, `wrap` failed with an `OutOfMemoryError` in a heap of 384 MiB.

**Cause.** One query selected 100 payloads, and the driver buffers its result.

**Fix.** The scan reads the sizes first, and then at most 1 MiB or one record per query.

**Still open.** A record over 1/32 of the heap is skipped with a warning, since an instance must start to settle it. After a change of the reservable columns,
its reservations are exposed as before that fix. A streaming decoder was not tried.

**Test.** `StartupScanTest`, in which `debitOfRecordOverTheHeapLimitIsFound` is expected to fail.

**Closed** by [logged-declarations.md](../../decisions/undo/logged-declarations.md): the scan runs only while no declarations are logged, and a skipped record counts as any reservation.
