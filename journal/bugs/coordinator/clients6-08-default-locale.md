# SQL contained the digits of the JVM's locale

**Found by.** A model, testing the real system (clients6/08).

**Symptom.** Under `ar-EG`, phase two failed on PostgreSQL, so a rolled-back debit stayed. On MariaDB and MySQL, writes failed.

**Cause.** `%d` uses the default locale.

**Fix.** The JDBC module formats integers with `%s`, which does not.

**Test.** `DefaultLocaleTest`.
