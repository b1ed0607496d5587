# padCharsWithSpace made MySQL refuse every table

**Found by** a model that tried the drivers' options.

**Symptom.** The service started, and each write of a global transaction was refused: "its table type is base table".

**Cause.** Connector/J then also pads the ENUM columns of MySQL's catalog, so the wrapper misreads every definition. MariaDB's catalog has none, and a write there is undone exactly.

**Fix.** Such a connection to MySQL is refused at startup, with the property's name. Trimming one column would leave the wrapper relying on the other padded ones.

**Test.** `DriverValidationTest.paddingOfCharactersIsRefusedOnMysql`
