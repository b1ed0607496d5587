# A restored group undid a commit in a database that saw nothing later

Found by a model that tested the fix of raft/03 and K38 on the real system (fixes3/05). It was a regression of dc29a9f.

**Symptom.** After a block-level restore of all nodes, the leader refused one database as ahead of its log. It then undid the committed branch in another, and answered `ROLLED_BACK`.
bee8636 halted, provided that the first database had seen a term above the restored leader's.

**Cause.** A database's term and checkpoint are unsigned, so they stopped only their own resource. Halting on them would bring back K38.

**Fix.** A batch with a checkpoint carries the leader's signed position. The instance stores it before the checkpoint and presents it in each claim, and the node checks it like a client's.
A malformed or wrongly signed one is ignored, and the next batch replaces it. It is hexadecimal text in `cluster_id` of a second row of `quorate_checkpoint`, so no database needs DDL or a new grant, and instances of 0.2 ignore it.

**Rejected by reasoning, not built.**

- New columns: they need a migration, which an account without DDL rights cannot run.
- A MAC in the checkpoint's low bits: after a forced recovery at most 16 are free.
- A MAC of the checkpoint in a second row: a rebind adopts any claimed checkpoint as an offset, so the leader would sign an invented value.
- One `UPDATE` for both rows: MySQL may scan so small a table, and lock other resources' rows.

**Costs.** One more autocommit `UPDATE`, of a primary key, for each checkpoint in phase two, and one more query for each claim. Their effect on throughput was not measured.

**What remains.** The group halts when the first witness connects. A database that saw nothing later and connects before it still gets the undo, as in bee8636.
A database that only instances of 0.2 serve stores no position, and stops only its own resource.

**Tests.** `RestoredGroupTest`. It replaces an expected failure in `DatabaseBindingTest`, whose groups have no Raft replica to halt.
