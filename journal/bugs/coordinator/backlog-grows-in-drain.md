# A backlog of undos with several branches grew during its drain

**Found by** a model that saw a slow drain on the real system, and read the code. A test of the coordinator confirmed it.

**Symptom.** A backlog of 2,000 undos with four or twelve branches each had grown to 4,796 or 16,996 when three quarters were applied. At the limit, that prolongs `BACKLOG_FULL`.

**Cause.** Each applied branch leaves a barrier, and barriers got an eighth of a batch: about one per undo.

**Fix.** Their share follows the barriers per order in the last report, up to seven eighths. The barriers of the last batch still add to the backlog.

**First attempt.** Reserving the number of barriers that the last report had left. It makes the shares oscillate above eight branches, by calculation; its run was inconclusive, because the test's backlog was no larger than a few batches.

**Cost.** Such undos get less of each batch, so their locks are freed later.

**Test.** `PhaseTwoTest.backlogOfUndosWithSeveralBranchesShrinksDuringItsDrain`.
