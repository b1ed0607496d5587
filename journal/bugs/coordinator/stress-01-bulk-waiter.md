# A queued bulk update stalled every group

**Found by** a model that read the code and tested the real system (stress/01, protocol/02).

**Symptom.** A release or a cancelled wait beside a 60,000-row waiter stopped all replicas for half a minute.

**Cause.** For each changed key, `advanceQueues` scanned the waiter's keys up to the blocked one, which is quadratic.

**Fix.** `GrantCandidates` indexes each waiter under one key that blocks it, and resumes the scan there when that key is freed. The order of `changedKeys` is untouched, since it decides grants and stored logs must replay alike. Exact counts of blocked keys were considered; they need updates on every new block, and the one watched key does not. A bulk waiter between two hot rows can still be scanned once per entry, which is linear. A grant still copies the holder's key array.

**Test.** `LockTableTest` counts key checks. `randomCommandsGrantInTheReleasedOrder` compares 150,000 commands with `ReferenceLockTable`, and passes on bee8636 too, which validates the reference.
