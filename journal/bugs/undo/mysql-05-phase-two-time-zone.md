# Phase two computed values in UTC

A model found it while testing the released programs. A stored generated date moved by a day, an `ON UPDATE` time by 8 hours, and
a `CHECK` parked an undo.

## Cause

Phase two set its session to UTC, where a `TIMESTAMP` has one local time.

## Fix

It still reads in UTC, and writes in the zone of the application's pool. Only an operation with a time in a repeated hour runs in
UTC. A row that the pool's zone cannot reproduce is refused. Cost: three round trips per undo, unless the pool is in UTC.

## Test

`ExactUndoPropertyTest`, and the three time-zone cases of `MysqlUndoTest`.
