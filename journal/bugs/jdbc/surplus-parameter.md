# A captured write ignored a surplus parameter

**Found by** a model, comparing the wrapper with the bare drivers.

**Symptom.** `setInt(2, ...)` on an update with one placeholder succeeded. Only MariaDB's driver accepts that.

**Cause.** The wrapper records setters, and a capture binds only the indexes that it finds in the text.

**Fix.** For an index above the lexer's highest, the setter asks the driver, on a statement that never runs. So a disagreement between the lexer and
a driver rejects nothing valid. SQLite's `ArrayIndexOutOfBoundsException` becomes SQLSTATE 07009.

**Cost.** Each prepared statement with parameters is tokenized once more; not measured.

**Test.** `DriverValidationTest#surplusParameterHasResultOfBareDriver`.
