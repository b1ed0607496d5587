package dev.quorate.spring;

import org.springframework.transaction.support.TransactionSynchronization;

/**
 * A synchronization that completes with its local transaction, on the same thread, even inside a
 * global transaction. Use it to release a lock or a thread-local value. Any other synchronization
 * completes after the global decision, and in a participant on another thread.
 */
public interface LocalSynchronization extends TransactionSynchronization {}
