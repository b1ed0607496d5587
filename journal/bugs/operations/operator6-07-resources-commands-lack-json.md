# `resources rebind` and `retire` refused `--json`

**Found by** a model, testing the real system (operator6/07). Both exited with "Unknown option".

**Cause and fix.** They did not extend `ReportingSubcommand`. They now print the resource's name.

**Test.** `OperatorCommandsTest.resourceIsReboundAndRetired`.
