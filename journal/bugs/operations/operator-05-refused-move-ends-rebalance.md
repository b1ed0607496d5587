# A refused move ended `node rebalance` before it restored a replica

**Found by** a model that tested the real system (operator/05).

**Symptom.** A group kept one replica, and could also receive a busy resource in that state.

**Cause.** The command moved resources first.

**Fix.** It restores the replicas first, and balances them again after the moves.

**Test.** Only the script, which needs 400,000 locks.
