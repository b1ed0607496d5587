# wrap failed while another session ran a statement with an emoji

**Found by** a model, testing the real system.

**Symptom.** `wrap` threw "Cannot convert string" on MySQL.

**Cause.** The search for replicas read `information_schema.processlist`, which converts every statement to `utf8mb3`.

**Fix.** It uses `SHOW PROCESSLIST`. The table in `performance_schema` was rejected, because the schema can be disabled.

**Test.** `MysqlValidStatementTest.wrapIgnoresAFourByteCharacterInAnotherSessionsStatement`.
