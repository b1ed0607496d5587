# A batch stored its last value in every row

**Found by** a model, testing the real system.

**Symptom.** A loop that reused one `PGobject` or matrix stored 3, 3, 3.

**Cause.** The wrapper binds at execution, and copied only dates and the outer level of an array.

**Fix.** `ParameterCopies` copies arrays deeply, cloneable objects, builders, maps, and pgJDBC's `Array` and `SQLXML`. Any other object fails its execution if its text has changed. A batch with named parameters had the same mistake by the code, and is refused.

**Test.** `DriverBehaviorPropertyTest.reusedParameterKeepsTheValueThatItHadAtTheSetter`.
