# A credit with a constant guard, or a very large one, made every debit wait

**Found** by a model, testing the real system (counters/12). At a value of 500, a debit waited for an undecided `amount + 1 ... AND amount < 1000`. At 10^18, it waited for a credit of 10^15.

**Cause.** A guard raised its amount to the distance between the guard and the type's limit. The margin is one sum for both directions, so the debit needed that distance above the lower bound too. Amounts are in units of 0.0001, so 10^15 overflowed to "unbounded".

**Fix.** From format version 5 on, an amount keeps its size and carries its guard as a range. The reply has the intersection of the ranges in the margin, and rule C2 applies to it as to the declared bounds. Counts above 2^62 are encoded in steps of 2^40, so amounts reach about 5 x 10^26.

| Rejected option | Reason |
|---|---|
| The guarded credit asks for a fresh margin under the row's lock | A round trip under that lock for each one, also on a row that has no debits |
| A second counter key for guards | Sums cannot give the strictest guard, and every debit would need a second amount |
| A unit for each column | Amounts with two units would meet during the switch, or after a change of the column's type |

**Test.** `AdditionFormTest.additionsFarFromAGuardAndFromTheBoundsDoNotWait`, and `debitDoesNotMakeTheGuardOfAnEarlierCreditTrue` for the protection that the range replaces. `EscrowTest` covers the log, snapshots and format version 4. The simulator and `EscrowModelTest` generate no ranges.

**Cost.** 16 bytes for each held amount, and in the log for an acquire with a range. While a counter has amounts of both directions and one has a range or is large, each margin takes a pass over its holders, and a combined commit sends one update for each follower.
