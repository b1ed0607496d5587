# A paused session blocked an undo until it resumed

A model found it while testing the released programs. It was a local writer, or, in history/07, a branch on PostgreSQL that was
paused within a pipeline.

## Cause

A local transaction has no idle timeout, and the server does not count a partly received pipeline as idle.

## Fix

`StalledBlockers` watches an undo that has been blocked for the idle-transaction timeout from a second connection, and ends the
blocking sessions of its own account whose client has been silent for as long. An idle timeout for every local transaction was
rejected, because it would end those that block nobody. On MariaDB and MySQL the account needs `PROCESS`; without it, or with a
separate account for phase two, the undo still waits.

A lead had the same cause: phase two that is paused within a pipeline holds the term row, so the raise of a term is watched too.

## Test

`StalledBlockerTest`. Only the script of history/07 pauses within a pipeline.
