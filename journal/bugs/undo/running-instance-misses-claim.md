# A running instance missed the first claim of a second schema

**Found by.** The model that fixed [capture-03](capture-03-second-resource-ignores-owner.md), which left it open.

**Symptom.** Resource B had used a table of an unclaimed schema. Resource A claimed the schema and wrote the table. For up to 10 s, B returned and overwrote that undecided write.

**Cause.** B looked for a claim only when it loaded the table's definition.

| Option | Verdict |
|---|---|
| A query of `quorate_owner` after each statement | One or two round trips for each query of a shared reference schema |
| B claims each schema that it uses | Two services could no longer read one reference schema |
| **A lease, as for excluded tables** | Chosen |

**Fix.** After a statement, B needs a query that found no other claim and began less than 1 s ago. A's first write follows its claim by 1.1 s. B checks the lease after its statement and before its commit, so a pause of either side is harmless. A second row in `quorate_owner` spares later instances the wait, and release 0.4 reads it as the same claim.

**Test.** `OtherResourceTest#instanceThatAlreadyUsesASchemaNoticesItsFirstClaim`.

**Cost.** One to three catalog queries per second for each second schema in use that the instance has not written globally. The first global write of a second schema waits 1.1 s with its connection, also once for a claim of 0.4.

**Open.** An owner of release 0.4 does not wait. A replica's queries use the primary's lease too (`OtherResourceTest#replicaNoticesTheFirstClaimOfASchema`). They must survive the primary's outage, so they wait at most a second for a renewal, and then go on without one.
A lease on the replica itself proves nothing, because it can apply the claim and the write at once. A query of the replica after each statement would be exact, but breaks a streamed result on MariaDB and MySQL.
MariaDB and MySQL give an account without a privilege on `quorate_owner` the same error whether or not that table exists. Refusing then would refuse every account that has grants on single tables.
