# completeAsync on a future argument never reached its caller

**Found** by a model, testing the real system. 8 of 8 committed orders were answered with 500.

**Cause.** The substitute forwarded only `complete`, `completeExceptionally` and `cancel`.

**Fix.** A callback on the substitute forwards every completion: a value at the commit, and a failure at once.

**Test.** `ScopeTest.futureArgumentGetsAnAsynchronousValueAtTheCommit`

**Cost.** One callback for each such argument.
