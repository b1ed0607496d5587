# A streamed query runs its function after its validation

**Found by** a model that tested release 0.4.

**Symptom.** With a fetch size, a function read an undone value, or overwrote an undecided row, and the transaction committed.

**Cause.** The server calls the function during each fetch, and the validation follows the execution.

**Fix.** A query ignores its fetch size if it calls a routine that writes, or a volatile one that reads tables.

**Test.** `DecidedReadTest#streamedQueryRunsItsVolatileFunctionBeforeItsValidation`.

**Cost.** Such a result is held in memory. On MariaDB and MySQL, that applies to each routine that is declared to write, which is the default.
