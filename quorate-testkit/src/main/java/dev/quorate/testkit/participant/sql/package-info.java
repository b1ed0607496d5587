/**
 * Participants that run plain SQL through {@code QuorateDataSource}, as a user's service would, on
 * SQLite, PostgreSQL or MariaDB. Every table has the columns {@code id} and {@code amount}.
 */
@NullMarked
package dev.quorate.testkit.participant.sql;

import org.jspecify.annotations.NullMarked;
