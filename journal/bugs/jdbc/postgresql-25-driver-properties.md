# Common pgJDBC properties broke the wrapper

**Found by** a model, testing the real system.

**Symptom.** Three properties failed `wrap`, and `defaultRowFetchSize` failed updates.

**Cause.** A catalog script assumed one transaction, and image queries inherited the fetch size.

**Fix.** The script tolerates separate transactions, in which JIT stays on. Internal statements fetch all rows. With `prepareThreshold=-1` the driver then failed on scripts, so the wrapper sets 1 on such a connection.

**Test.** `DriverBehaviorPropertyTest.driverPropertyLeavesWritesExactOrIsRefused`.
