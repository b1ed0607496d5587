# EclipseLink kept undone entities and ids

**Found by** a model, testing the real system (clients7/02).

**Symptom.** A balance of 100 became 69 after a rolled-back debit of 30 and a committed debit of 1. A second instance issued the ids of the first again.

**Cause.** EclipseLink's shared cache is on by default, and it allocates blocks of ids inside the branch. The starter adapts only Hibernate.

**Fix.** `PersistenceProviders` stops the startup if an entity is cached or takes its ids from a table, unless those tables are excluded. The message names the setting.
It refuses a provider other than these two, because nothing is known about its state.

**Failed attempt.** Advising to exclude the id table: the wrapper refuses a global transaction's write to an excluded table, so each allocation there failed.

**Cost.** Such a service must change its configuration and its id generators. EclipseLink connects at the startup instead of at its first use.

**Test.** `EclipseLinkTest`
