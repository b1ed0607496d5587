# A failed bulk batch keeps fewer rows than MariaDB's driver

**Found by** a model, while it fixed [the counts of failed batches](clients3-13-failed-batch-confirms-missing-rows.md).

**Symptom.** Of seven autocommit inserts with one duplicate, the driver keeps up to five, and the wrapper none.

**Cause.** The driver starts a new bulk command where a parameter's type changes or a packet is full, and each command commits alone.

**Attempt.** The wrapper learns which entries a driver keeps from the counts of a trial that it rolls back. Here they carry no information. With a
duplicate in the first, second or third command, or in two of them, and under three driver settings, the exception reported all seven entries as
failed, and its cause had the same counts each time. The kept ids were 3 to 7; 1, 2 and 5 to 7; 1 to 4; and 3 and 4. Only a copy of the driver's
type mapping and packet encoding could find the boundaries.

**Fix.** **None.** The wrapper throws the driver's error with the driver's counts, and changes nothing, which is what those counts state.

**Test.** `SplitBulkBatchTest#entriesThatAreReportedAsFailedAreNotApplied`; `keptRowsEqualBareDriver` is expected to fail.
