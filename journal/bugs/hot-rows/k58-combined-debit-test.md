# `CombinedDebitTest` depended on the machine's speed

**Found** in CI (K58): one timeout, and one run of 310 s. A model could not reproduce a defect on separate processes, so both causes below come from reading the test.

**Cause.** The test builds a group step by step, but a follower leaves a leader that has stalled for 1 s. On a busy machine, the followers had left before the row was released. Also, the test took any `CALL` in MySQL's process list for a waiter at the row. So a follower could start before the intended leader had opened its group, and lead instead. The earlier repair accepted a follower at the row, which hid a missing group from the wait and not from the assertions.

**Fix.** The test raises the group's timeout to five minutes, and waits until each buyer's thread is in its attempt before it counts the server's waiters. A follower must again be in its group. No assertion has changed.

**Test.** `followerLeavesAStalledLeader` covers the timeout, which no other test now reaches.
