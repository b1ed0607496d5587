# A query of `U&"name"` returned undone rows

**Found by** a model, on PostgreSQL. Release 0.4 has it too.

**Cause.** The lexer read a table `U`, an operator and a name, so the query had no read key.

**Fix.** The lexer refuses such an identifier, as it does MySQL's executable comments. A local query then depends on every writer, and a global transaction gets 0A000. Decoding the escapes was not worth the code.

**Test.** `DecidedReadShapeTest.unicodeEscapedNameReturnsNoUndoneRow`.
