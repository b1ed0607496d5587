# Listing replicas changed the data directory

Found by a model, testing.

**Symptom.** After root ran `recover groups` without `--accept-data-loss`, the node could not open a segment that root now owned.

**Cause.** The listing used the startup path, which renews the marker and a spare segment.

**Fix.** `NodeStorage.readContent` only replays the log. The recovery itself had the same effect on ownership, so it refuses a user that does not own the log.

**Test.** `OfflineRecoveryTest.listingChangesNoFile`.
