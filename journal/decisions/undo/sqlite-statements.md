# Fewer statements in a SQLite branch

Status: current.

This continues [sqlite-service-cpu.md](../../measurements/sqlite-service-cpu.md).

## What the fixes of release 0.5 had cost

From 56d60d96 to 156da38d, a branch and a phase-two batch got no further statement or commit. The record of an update grew from 68 to 116 bytes, because its
column identities repeated the layout. That split more pages of the undo table: 7.9 `write` calls per branch instead of 7.4, and 3% more CPU.
