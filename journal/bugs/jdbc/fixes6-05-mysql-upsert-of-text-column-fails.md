# A MySQL upsert of only text columns fails for a repeated key

**Found** by a model, testing the real system (fixes6/05). The server reported a conflict with a generated value.

**Cause.** The guard assigned the auto-increment column to itself.

**Fix.** That column is the last choice.

**Test.** `UpsertKeyChangeTest.repeatedKeyThatAssignsOnlyTextIsUndone`
