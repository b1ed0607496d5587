# A rollback from another thread makes writes local

**Found** by a model, testing the real system (protocol/12). The second half of a cancelled transfer stayed.

**Cause.** Any thread closed the owner's binding.

**Fix.** Only the owner or a logged commit does. A thread that hands its transaction off must use `beginAsync`, or its writes fail after a rollback.

**Test.** `ThreadBindingTest.rollbackOnAnotherThreadKeepsTheBinding`
