# A restart forgot the addresses that a node had learned

**Found by** models, testing. The last of three nodes to move never rejoined (operator/10), and two moved nodes lost each other after a restart (raft/05).

**Cause.** Every start replaced the stored addresses with the configured ones, and kept the stored versions, so a peer's correction was ignored.

**Fix.** The metadata records the configured addresses, in a new field. Only an entry that has changed since overrides a stored address, and it does so with version 0.
Metadata of 0.2 lacks the field, so its first start overrides as before, and any reachable peer corrects it.

**Test.** `StoredAddressesTest`.
