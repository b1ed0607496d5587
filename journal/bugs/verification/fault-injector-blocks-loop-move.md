# A network fault stopped an event loop that was moving

**Found by** a model, as a tester, in one benchmark run with a pause and a slow uplink. The bug is in the test kit, not in the product.

**How it showed.** One thread of a node spun for over 70 s, and its nine groups were silent.

**Cause.** A loop that moves to another thread deregisters its channels, and runs the old thread's tasks until none remain. `FaultyNetwork` had a task that queued itself there again until its channel was registered.

**Fix.** For a channel that is not registered, it retries after 1 ms, from a timer's thread.

**Test.** `FaultyNetworkTest.movingChannelQueuesNoTaskOnItsPreviousLoop`. The benchmark run was not repeated.
