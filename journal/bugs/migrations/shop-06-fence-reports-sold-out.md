# After an interrupted migration, every debit looked sold out

**Found by.** A model that tested release 0.4. The writes failed with 23514, the SQLSTATE of a violated bound.

**Cause.** The fence is a check constraint, whose error was passed on.

**Fix.** It becomes 55000, without the constraint's error as its cause, and the instance reports the refusal to the status. `quorate check` lists the fence.

**Test.** `OutsideMigrationTest#lostSessionsLetNoBranchCommitUntilALaterRunEnds`.
