# fixes30: tested 9e9cd618, compared with 8c50b7a4

Interruptions took most of the time, so coverage is narrow: PostgreSQL only, and no load under faults.

**Find.** 01, a regression of bc1ac948: `wrap` runs out of a 384 MiB heap while 100 undo records of 3 MB exist (2 of 2 runs; the control and 8c50b7a4 pass).

**Held.** 48 of 48 cases (12 statements under 4 declarations) beside an undecided reservation that then rolls back. The scripts of operator7/04, operator7/05 and core7/01 pass, once each.

**Read only.** f68cc57d, 849c7efb, 88964c28 (fixes26/01), e3232f3e (fixes27/01). core7/02 is not fixed: 6ebc446f adds only a test and documents.

**Existing tests** are as strict as before. `ReceiptTest` keeps its three cases; the others only gain cases.

**Leads**, from reading.
- e3232f3e: logs of builds between ef5380c9 and this commit lack `lists_executions`, so a commit that they rolled back for an unreported caller may replay as committed. Unreleased builds only.
- 849c7efb: while first attempts saturate the workers, one blocked retry holds up all other retries.
- 88964c28: a dump that takes its lock between the lock test and the marker's update can still block that batch.
