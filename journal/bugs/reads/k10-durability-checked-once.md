# Replication was checked only at startup

**Found by.** A model, reading the code (K10).

**Symptom.** An asynchronous standby that is added or connects later was accepted silently.

**Cause.** `DurabilityCheck` ran once.

**Fix.** While a database takes branches, `DurabilityMonitor` repeats the check of replication every 10 s, and new branches are refused
while it finds a risk. Adding an asynchronous standby, or a fallback of semi-synchronous replication, therefore now stops global writes
unless the check is skipped. A standby that never connects remains invisible; the checkpoint and the verification of commits reveal what its
promotion loses.

A model that tested this fix found that a base backup with its own `application_name` counted as a standby, and so stopped writes
(fixes1/03). Its senders are now excluded. Other readers of the WAL or the binary log still look like standbys, as they do at startup.

**Test.** `DatabaseMoveTest#baseBackupIsNoStandby`, `ReplicationTest#onlyASynchronousStandbyIsAcceptedAndTakesOverAPendingUndo`.

## Second fix: slots, and outdated results

An inactive physical slot of PostgreSQL now counts as a standby. Only its name tells it from the slot of a stopped archiver. A result
older than 20 s, as after an idle time or failed checks, is now replaced before the branch writes.

**Still open.** A disconnected standby without a slot, or one that reads archived logs, leaves the primary in the same state as no standby.
Refusing both would refuse every single server.

**Test.** `DatabaseMoveTest#slotOfDisconnectedStandbyRefusesTheFirstBranchAfterAnIdleTime`. Expected to fail: `#disconnectedStandbyWithoutSlotIsReported`.

The fallback of semi-synchronous replication is closed in [semi-synchronous-replication.md](../../decisions/jdbc/semi-synchronous-replication.md).
