# A deferred trigger ran without the settings of its local transaction

**Found by** a model that tested the real system. The lost setting is a regression; the role was already wrong in 0.4.

**Symptom.** An audit trigger recorded `postgres/` instead of `merchant/alice`, and the transaction committed.

**Cause.** The SDK restored the role and settings at the local commit, and the trigger fired at the prepare.

**Fix.** The SDK fires deferred triggers before it restores settings, and before a local transaction's first setting if only plain reads precede it. It does so only if the branch has locked a table with a deferrable trigger, so a deferred foreign key otherwise still spans the branch. It then restores the constraints' initial modes by name. A constraint in a schema that the role cannot use stays deferred.
A lazy restore was rejected, because any later query would bring the bug back.

**Test.** `conformance.test.ts`: "deferred triggers get the role and settings of their own transaction".

**Cost.** Up to two catalog queries for a local transaction with a local setting, each with one more round trip if there is such a trigger. Other local transactions pay nothing.

**Open.** If a write precedes the setting in its local transaction, pending triggers of earlier work get that setting. PostgreSQL cannot fire only some of a trigger's events.
