# Changing the mode made a store of actions unusable

**Found by** a model, testing release 0.4.

**Symptom.** After the guide's steps, the store was refused with `WRONG_DATABASE`.

**Cause.** The guide dropped `quorate_checkpoint`, which has a row for each resource of the schema.

**Fix.** The guide deletes only the resource's row.

**Tests.** `PreparedPhaseTwoTest#databaseChangesModeOnceItsIdentityIsDeleted` covers the change itself. No test has both resources.
