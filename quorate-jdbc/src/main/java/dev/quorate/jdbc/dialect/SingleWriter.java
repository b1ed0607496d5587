package dev.quorate.jdbc.dialect;

import java.util.concurrent.Semaphore;

/**
 * Transaction control for a database with one write lock. The wrapper keeps such connections in
 * autocommit mode and sends BEGIN, COMMIT and ROLLBACK itself.
 *
 * @param writerPermit one permit, shared by every data source of this process for that database
 * @param beginWriteSql begins a transaction that holds the write lock
 * @param upgradeSql takes the write lock inside a transaction that has only read
 */
public record SingleWriter(Semaphore writerPermit, String beginWriteSql, String upgradeSql) {}
