# An instance that could not reach its provider kept its share of the confirms

**Found by** a model, as a known issue.

**Cause.** An instance whose batch takes over 250 ms moves to the end of the polls. So a healthy but slow instance alternated with the failing one, which then also got the orders that had arrived meanwhile.

**Fix.** After three batches in which it has applied no first attempt, an instance gets new batches only if no other polls. It is tried again 10 s after its last such batch. A late success or any failed delivery ends that, and retries keep their own rotation.
One blocked order must not suffice: an ordinary lock conflict would then give all batches to a slower instance.

**Test.** `PhaseTwoTest.instanceThatBlocksEveryOrderLosesItsShareUntilItRecovers`: the failing instance got 771 of 1,200 orders, and now gets under 120. It was not run with a real provider.

**Cost.** A recovered instance can be idle for 10 s.

**What remains.** An instance that applies some first attempts, such as another action's, keeps its share. An order does not name its action, so the leader cannot route by it without a change of the log.
