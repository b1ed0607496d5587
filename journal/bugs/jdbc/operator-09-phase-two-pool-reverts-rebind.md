# The previous database took a resource back after a rebind

**Found by.** A model, testing the real system (operator/09).

**Symptom.** The pool of `setPhaseTwoDataSource` still had the old URL. The old server took over, and consumed the undos.

**Cause.** Every claim presented the main pool's address, and a rebind resets the checkpoint to 0.

**Fix.** A claim presents its own connection's address, and `wrap` verifies the pool of phase two. No server takes over from a rebound one
before that has stored a checkpoint. A batch for the previous server fails even after a successful claim.

**Test.** `DatabaseMoveTest#phaseTwoPoolOfACopyDoesNotTakeOver`,
`DatabaseBindingTest#previousServerNeitherPassesChecksNorTakesOverAfterARebind`.
