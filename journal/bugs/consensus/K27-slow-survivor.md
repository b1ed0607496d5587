# One node down and another slow

**Found by** a model that tested the real system (K27; also K52 and K55).

**Setup.** `mixed_faults.toml` cut to one kill of 35 s, with `memory` and TLS, on six cores at load averages of 77 to 102. Signals stopped one survivor for 40% of that time. Single runs.

| Load; stops of up to | Longest begin, outage (s) | Commit share | Leaders during the fault |
|---|---|---|---|
| 10,000/s; 50 ms | 0.9, 0.3 | 0.96 | |
| 16,000/s, beyond capacity before the fault; 500 ms | 6.5, 3.5 | 0.55 | Three groups moved four times each |
| The same after the fix | 4.1, 6.9 | 0.39 | Four groups moved once |

**Cause.** The reported step-downs did not occur in the first two runs, and the second had no election from its overload (K55). Two defects of `LeaderBalancer` did show. While a member was unreachable, it followed every change
of a delay or a load after 0.5 s. And in the simulator it chose the failed node as the target for a slow node's groups, which therefore stayed.

**Fix.** The short wait applies only to a target that was not slow for 30 s and is not chosen by load, and a slow leader considers only reachable targets.

The quarantine of [gray-failures.md](../../decisions/operations/gray-failures.md) has since replaced the 30 s rule.

**What stays.** That did not restore the bound: the survivors lack the capacity. Stolen time (K52) cannot be produced from inside one machine, so no other signal was tried.

**Test.** `LeaderBalanceTest.intermittentlySlowSurvivor*` and `slowSurvivorDoesNotKeep*`. `AdmissionTest.beginsSucceedWithinTwoSecondsIfASurvivorHasLittleCpu` is expected to fail.
