# A service of release 0.4 cannot read a busy table on nodes of 0.5

**Found by** a model that tested the fix of [half a transaction](shop-01-half-of-a-transaction.md).

**Symptom.** After the upgrade of the nodes, a 0.4 service's query of its latest orders failed with 40001 after 10 s, beside 16 checkouts with two branches.

**Cause.** Rule V11 applied to every client. A 0.4 client cannot pause writers (V12), so each of its runs was stale.

**Fix.** A read asks for the rule with `Read.rejects_intermediate_state`, which every 0.5 client sets. A condition on the format version would have left 0.5 clients unprotected before the switch, and failed 0.4 clients after it.

**Test.** `MultiBranchReadTest#readOfAnOlderClientIsValidAfterTheCommit`. `CommittedStateTest` covers the client's flag.

**Cost.** Two bytes per read. A 0.4 service can read the state between two branches until it is upgraded, as it does on 0.4 nodes.
