# Commands printed an empty list without a majority

**Found by.** A model, testing the real system (operator5/02).

**Symptom.** With TLS and two of three nodes down, `resources list` and `transactions rollbacks` printed nothing and exited with 0, and
`resources retire` said that the resource did not exist.

**Cause.** They read the cluster's status, which has whatever the answering nodes know: nothing, or the state of an outdated replica.

**Fix.** `resources list`, `resources retire` and the `backlog_count` of `recover undo-records` ask the group's leader, with a linearizable read.
`rollbacks` and `slow` read the memory of each node, and remain useful in an outage: they print what they got, warn if a node is missing, and
exit with 1 without a majority. The other commands already ask leaders, or, like `status`, report the missing ones and exit with 1.

**Cost.** One request per group for `resources list`, which now fails after 10 s if any group has no leader.

**Test.** `OperatorCommandsTest#listsFailWithoutAMajority`.
