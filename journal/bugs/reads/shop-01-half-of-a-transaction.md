# A validated read returns, and a write stores, half of a global transaction

**Found by** a model that built a shop from the guides.

**Symptom.** A checkout inserts an order as `NEW 0`, and sets it to `PAID 250` in a later branch. A query between the two waited for the commit, and then returned `NEW 0` in 40 of 40 reads. A global transaction stored that 0 in an invoice, and up to 42% of `quorate:snapshot` sums were wrong.

**Cause.** Only an undo made a read stale. Nothing recorded that a writer changed a key again.

**Fix.** Rule V11: the resource group remembers the keys of commits with several prepared branches. See [the decision](../../decisions/reads/multi-branch-writers.md).

**Test.** `MultiBranchReadTest`, and the model in `verification/read-model`.

**Cost.** No request and no wait for a writer. Each replica stores one history entry for each lock and mark of such a commit.
