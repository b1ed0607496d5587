# Writes failed after ADD COLUMN with a statement cache

A model found it while testing the released programs. With Connector/J's cache, each update and undo on that connection failed.

## Cause

The image query kept its text, so the driver reused the old result metadata.

## Fix

The text has a hash of the definition, as on PostgreSQL.

## Test

`MysqlUndoTest.writeAndUndoSurviveNewColumnWithStatementCache`.
