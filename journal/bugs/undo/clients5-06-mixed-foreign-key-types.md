# A foreign key between different types got no reservation

**Found by** a model, testing the real system. On PostgreSQL, the delete of a `timestamp` parent did not wait for the undecided delete of its `date` child, whose undo was then parked.

**Cause.** The child's lock key had the text of its own type.

**Fix.** The child's image also selects the value in the parent's type, unless both are character types or both are exact numbers.

**Test.** `ReferencedValueLockTest#childOfAnotherTypeReservesItsParent`.
