package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.DataSourceOptions;
import java.lang.reflect.Method;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Keeps open branches from taking a pool's last connection. A branch holds its own until it is
 * prepared, and its thread may need a second one meanwhile, as for an action's store or a block of
 * ids. A pool whose size is unknown has no limit. Thread-safe.
 */
final class BranchLimit {
  /** Those of HikariCP, of Druid and Tomcat, and of DBCP. */
  private static final List<String> SIZE_GETTERS =
      List.of("getMaximumPoolSize", "getMaxActive", "getMaxTotal");

  private final DataSource pool;
  private final @Nullable Method sizeGetter;
  private final int reservedCount;
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private final Condition branchEnd = lock.newCondition();
  private int branchCount;

  BranchLimit(DataSource pool, DataSourceOptions options) {
    this.pool = pool;
    sizeGetter = findSizeGetter(pool);
    boolean servesPhaseTwo =
        options.phaseTwoDataSource() == null && options.retainsPhaseTwoConnection();
    reservedCount = servesPhaseTwo ? 2 : 1;
  }

  /**
   * Precedes the borrow of a branch, and waits until the deadline of {@code context}. A transaction
   * that runs while another is suspended does not wait, because that one cannot end before it.
   */
  void addBranch(TransactionContext context) throws SQLException {
    int maxCount = readMaxCount();
    lock.lock();
    try {
      if (branchCount >= maxCount && !hasSuspendedBranch()) {
        for (long remainingNanos = context.getRemainingTime().toNanos();
            branchCount >= maxCount;
            remainingNanos = branchEnd.awaitNanos(remainingNanos)) {
          if (remainingNanos <= 0) {
            throw BranchErrors.createRollback(
                "its timeout has elapsed while %d other branches held the pool's connections"
                    .formatted(branchCount),
                null);
          }
        }
      }
      branchCount++;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw BranchErrors.createRollback("the thread was interrupted", interruption);
    } finally {
      lock.unlock();
    }
  }

  void removeBranch() {
    lock.lock();
    try {
      branchCount--;
      branchEnd.signal();
    } finally {
      lock.unlock();
    }
  }

  private static boolean hasSuspendedBranch() {
    return TransactionContext.listSuspended().stream().anyMatch(OpenBranches::hasBranches);
  }

  /** A pool can be resized while it runs. */
  private int readMaxCount() {
    try {
      if (sizeGetter != null && sizeGetter.invoke(pool) instanceof Integer size && size > 0) {
        return Math.max(1, size - reservedCount);
      }
    } catch (ReflectiveOperationException inaccessible) {
      // The size is unknown.
    }
    return Integer.MAX_VALUE;
  }

  private static @Nullable Method findSizeGetter(DataSource pool) {
    for (String name : SIZE_GETTERS) {
      try {
        return pool.getClass().getMethod(name);
      } catch (NoSuchMethodException otherPool) {
        // It may have the next one.
      }
    }
    return null;
  }
}
