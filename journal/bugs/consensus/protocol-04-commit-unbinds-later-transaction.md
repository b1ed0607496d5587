# A commit unbinds a later transaction

**Found** by a model, testing the real system (protocol/04). That transaction's next write was local.

**Cause.** Closing a scope also closed the inner ones.

**Fix.** A transaction removes only its own binding.

**Test.** `ThreadBindingTest.commitKeepsTheBindingOfLaterTransaction`
