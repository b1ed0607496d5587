# A second resource used a schema that another had claimed

**Found** by a model, testing the real system (capture/03). Resource B wrote a table locally, and copied it in a global transaction, while resource A had an undecided write there. Both kept the undone value.

**Cause.** Only a branch's write looked at `quorate_owner`. Every other statement asked only whether the schema is another resource's home schema.

**Fix.** A table's definition now records another resource's claim as it records a home schema, so the same statements are refused.

An instance that had loaded the table before the first claim [needed another fix](running-instance-misses-claim.md).

**Test.** `OtherResourceTest.useOfASchemaThatAnotherResourceHasClaimedIsRefused`

**Cost.** One to four catalog queries for each load of a table in a second schema that the instance has not claimed itself.
