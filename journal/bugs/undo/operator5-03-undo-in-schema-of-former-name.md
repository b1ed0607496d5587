# After a move under another name, an undo wrote another database of the former name

**Found by.** A model, testing the real system (operator5/03).

**Symptom.** A shard with a pending undo moved as `stock07` to a server whose `stock` belonged to another resource. The undo added 100 to
that resource's row and was settled, and the moved database kept the debit. The same happened in an original whose `quorate_` tables were dropped.

**Cause.** The [earlier fix](../operations/operator-16-orders-reach-previous-schema.md) inferred a rename from the previous schema's `quorate_resource`.
Without that row, the recorded name counted as a second schema of the resource.

**Fix.** Each record stores the home schema of its branch (payload version 2), so a rename is known without reading the previous schema. The
earlier objection, instances of 0.2 during a rolling upgrade, no longer applies: the upgrade to 0.3 stops all services. An order is parked if

- a table is in a schema with another `quorate_resource`, or a moved record names the new home as its second schema; or
- a moved record names any second schema, because that may have been renamed too. `recover resolve` applies such a record.

Records of 0.1 and 0.2 keep the inference. If one names only other schemas, and the home schema has a table of the same name, it cannot be told
from a moved record, and is parked as well. The data source stays open in that case, since it also arises in a plain upgrade with one schema per tenant.

If the new home has none of a record's tables, only the `quorate_` objects may have moved. The first version mapped those tables anyway, so that nothing
could apply the undo; a tester saw that in the code. They now count as a second schema.

**Rejected.** One row with the home schema per database: it is wrong after a second rename while records of the first remain.

**Cost.** The schema's name and one byte per record. The parked orders above need an operator.

**Test.** `RenamedSchemaTest`, of which six cases failed before on each of PostgreSQL, MariaDB and MySQL.
