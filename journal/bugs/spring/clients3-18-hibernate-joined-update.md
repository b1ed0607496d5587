# Hibernate's bulk write of a joined subclass fails obscurely

**Found** by a model, testing the real system (clients3/18). MariaDB reported a missing table `HT_payment`. The same script repeats clients3/09 for arrays.

**Cause.** Hibernate ignores the refusal of `CREATE TEMPORARY TABLE`, and then uses the table.

**Fix.** The missing table is reported as that refusal, with the alternatives. The operation stays refused, as it is on PostgreSQL, where Hibernate uses a data-modifying `WITH`.

**Failed attempt.** With `InlineMutationStrategy` as the default, the update and the delete ran and were undone on PostgreSQL and MariaDB. But its SQL selects the ids without a lock, and then writes by id without the predicate. Two updates with a guard such as `remaining > 0` could both pass, also outside global transactions, whereas InnoDB's `INSERT ... SELECT` of the default strategy locks. That trades a refusal for a wrong value, so it was removed.

**Test.** `HibernateTest.bulkWriteOfJoinedSubclassIsRefused`; `bulkUpdateOfJoinedSubclassSucceeds` is expected to fail.
