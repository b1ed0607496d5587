# A query of another resource's table returns an undone value

**Found by** a model that tested release 0.4.

**Symptom.** The query returned 7, which was then undone to 10.

**Cause.** Its keys were checked against the locks of the wrong resource.

**Fix.** Every validated query refuses such a table.

**Test.** `OtherResourceTest#writeToSchemaOfAnotherResourceIsRefused`.

**Cost.** A report across resources needs `quorate:unvalidated`.
