# A migration starved if a transaction called the service twice

**Found by.** A model that tested release 0.4. Flyway failed, and `quorate migrate` took 18 to 52 s.

**Cause.** The migration waited for a transaction's first record, and its next call for the migration. The exemption for later branches was kept for each incoming call only.

**Fix.** A rejected branch reads its transaction's records, and skips the keys of a migration that must wait for those anyway. `quorate migrate` then took 2.9 s.

**Test.** `OutsideMigrationTest#laterCallOfATransactionWithARecordPassesTheWaitingMigration`.

**Cost.** One query and one replay for such a call, only during a migration.
