# In a rolling upgrade, an instance of 0.2 parked the undos of 0.3

**Found by.** A model, testing a fix on the real system (fixes2/01).

**Symptom.** With one instance of each release, 20 of 20 undos were parked as unreadable.

**Cause.** Records gained their column types as a new kind of change, which 0.2 rejects.

**Fix.** The types are stored as a deferred delta of zero with a reserved scale, which 0.2 ignores. Its instances therefore undo without the
check of the types, as they did before. Denying them orders was rejected, since their branches would have to be refused too.

**Test.** `UndoEncodingTest#columnTypesHaveAKindThatThePreviousReleaseReads`.

**Reverted**, with its test. Nodes now refuse instances of 0.2, so column types have their own change kind again.
