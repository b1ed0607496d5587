# Killed sessions made a running database "unreachable"

**Found by** a model that killed sessions every 150 ms under `jdbc:mysql:loadbalance` (testing-fixes17.md): 834 of 944 transactions were refused. Plain URLs were affected too.

**Cause.** The probe after a lost connection validated one connection of the pool. If that was dead too, every branch failed until the next probe, 100 ms later, which could meet another dead one.
A caller whose probe had succeeded also failed if another thread had recorded a loss since.

**Fix.** The probe evicts an invalid connection and tries the next, up to 64 or for 2 s. A successful probe admits its caller.

**Cost.** In a real outage, the first probe already waits for the pool's connection timeout. Other callers wait 100 ms at most, as before.

**Test.** `DriverFailoverTest.killedIdleSessionsAreNoOutage`. The tester's load was not repeated.
