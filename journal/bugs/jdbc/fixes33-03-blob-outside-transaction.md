# The save of an entity with a Blob failed on PostgreSQL

**Found by** a model, testing the real system (fixes33/03).

**Symptom.** With open-in-view, `findById` and then `save` failed with 25P01.

**Cause.** The driver is in autocommit mode between transactions, and `LargeObjectGuard` began one only for a write.

**Fix.** A read begins one too.

**Test.** `ReplayedValueTest.firstReadOfALargeObjectBeginsATransaction`.
