# A bulk write of an entity with several tables is refused

**Found by** a model. In a global transaction, `UPDATE` and `DELETE` of a joined subclass fail.

**Cause.** Hibernate's default strategies need a temporary table or a data-modifying `WITH`, which the wrapper cannot undo.

**Failed attempt.** `InlineMutationStrategy` needs neither. Five statements ran with it on PostgreSQL, MariaDB and MySQL, under Spring Boot 3.5 and 4, with the same results:

| Statement | Result |
|---|---|
| An update within one table, and two deletes | Applied and undone exactly |
| `UPDATE VERSIONED` | `IllegalArgumentException` |
| An assignment from a column of the superclass | Invalid SQL |

The strategy also selects the ids without a lock, and then writes `WHERE id IN (...)` without the predicate. So two concurrent executions of
`SET remaining = remaining - 1 WHERE remaining > 0` can both apply to the last unit; this follows from the logged SQL, and was not run.

**Fix.** **None.** A refusal is safer than that race. A strategy of the starter's own, with a locking query, remains possible. It was not built; Hibernate 6 and 7 would each need one.

**Test.** `HibernateTest.bulkUpdateOfJoinedSubclassSucceeds` is expected to fail.
