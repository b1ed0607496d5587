# fixes25: 043749a4, b086d7b9 and 1f1c3f3e

A model tested 1f1c3f3e, and compared it with 9a93ee01. It found no lost data and no wrong answer.

**Find 01, needless failure, a regression of 1f1c3f3e.** After a debit of a contended reservable row, a plain `SELECT` in a dependent stage of the same local
transaction runs the postponed debit, which the new check refuses. 36 and 37 of 40 orders rolled back; none without contention, and none at 9a93ee01.
By reading, `HotDebit.runPostponedStep` should always bind its context.

**Changed behaviour.** A transaction's own unwrapped stage that writes in an open branch now fails (40 of 40; none at 9a93ee01). The documents already forbid that.

**What held** (JDK 25, PostgreSQL)
- 400 of 400 stolen debits and credits were refused, with and without contention, also after `FOR UPDATE`. Balances were exact. 9a93ee01 loses those in an open branch.
- 160 of 160 plain and wrapped orders committed.
- 28 of 28 cases of the undo trial (12 at 9a93ee01): `lc_monetary` of de_DE and ja_JP, `xmloption`, `array_nulls`, `intervalstyle` and `extra_float_digits`. Each session kept its setting.
- The scripts of fixes24/02 and 03 passed once. That of 03 also passed once at 9a93ee01, so it alone proves little.

**History under faults** (`duration=150 rate=60 tmpfs=1 seed=250810`, one run, exit status 1)
- 4,557 global transactions (2,287 committed, 2,270 rolled back), 1,131 local ones, 28 faults of 20 kinds, no unexpected exit.
- Checked: 5,019 replies, 34 unknown outcomes, 7,321 rows, 6,580 reads, 7,473 lock intervals, 1,164 stock changes, 937 actions, 437 minority refusals and 7,224 retried begins.
- **CORE-7 (BRIEF-6): 109 violations.** Begins took up to 2,273 ms instead of 2,000, all after the one kill of everything.
  The shared cores were saturated. That fits the known issue of too little CPU after a restart of all nodes; no run on idle cores confirmed the cause.
- No other promise had a violation. The self-test reported all 19 corruptions.

**Leads, not run**
- The trial's `SET CONSTRAINTS ALL IMMEDIATE` now runs the application's deferred triggers with `lc_monetary = C`.
- A Hibernate flush that a query in a stage causes may be refused like find 01.
- The cost of one stack walk for each write; JDK 17.
