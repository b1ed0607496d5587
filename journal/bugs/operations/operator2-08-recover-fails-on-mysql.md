# The `recover` commands opened MySQL without TLS, and failed on `VECTOR`

**Found by.** Models, reading the manual (K42) and testing the real system (operator2/08).

**Symptom.** Row values travelled in plain text. After a restart of MySQL the login failed, and a table with a `VECTOR` column could not be
shown or restored.

**Cause.** The commands use MariaDB's driver, which defaults to no TLS and cannot decode MySQL's type `VECTOR`. An image query starts with `*`.

**Fix.** A `jdbc:mysql:` URL gets Connector/J's default, TLS unless the server has none. A repair replaces the `*`.
A first attempt replaced the column's cast instead, and changed nothing.

**Test.** `UndoRecordCommandsTest#mysqlUrlUsesTlsIfTheServerHasIt`, `DatabaseMoveTest#repairRestoresAMysqlVectorThroughTheDriverOfMariadb`.
