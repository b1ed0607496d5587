# The older transaction was the deadlock victim

**Found by** a model that read the code and tested the real system (protocol/08, stress/09).

**Symptom.** Of two transactions aged 15 s and 8.5 s, either failed.

**Cause.** Ages were compared by their binary logarithm.

**Fix.** The hash decides only among transactions within 1 s of the youngest. Two probes can disagree if a difference is within their travel time of 1 s, and then there are two victims; the logarithm had such boundaries too.

**Test.** `DeadlockProbeTest.youngerOfTwoOldTransactionsIsTheVictim`.
