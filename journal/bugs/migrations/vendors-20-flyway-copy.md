# Flyway's `COPY` did not wait for undecided writers

**Found by.** A model that tested release 0.4. It loaded a code that an undecided delete had freed, and the undo was parked.

**Cause.** Flyway unwraps the driver's connection and uses `CopyManager`.

**Fix.** A migration connection unwraps to a stand-in that passes each `COPY ... FROM STDIN` through the guard. Locking all tables at every unwrap was rejected, because tools also unwrap for harmless calls.

**Test.** `DriverCopyTest`.
