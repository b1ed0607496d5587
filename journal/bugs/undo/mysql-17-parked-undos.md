# Undos of keyless rows and of periods were parked

A model found it while testing the released programs. A keyless row with a JSON decimal or `ZEROFILL` was not found, and another
transaction took a freed period. The fourth case went with deferred credits.

## Cause

The predicate compared another text than it bound. A key `WITHOUT OVERLAPS` was locked as an equality.

## Fix

Both codecs compare what they bind. Such a key refuses its table, as an exclusion constraint does.

## Test

`MysqlUndoTest.keylessRowWithZerofillAndJsonDecimalIsUndone`, `MariadbPeriodTest`.
