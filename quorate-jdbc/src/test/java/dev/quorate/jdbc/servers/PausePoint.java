package dev.quorate.jdbc.servers;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import javax.sql.DataSource;

/**
 * Stops a service instance before one of its statements or commits, as SIGSTOP or a long garbage
 * collection would. Its connections stay open.
 */
public final class PausePoint {
  private static final long TIMEOUT_S = 60;

  /** It is part of borrowing a connection, and precedes the branch. */
  private static final Pattern NAMESPACE_QUERY =
      Pattern.compile("SELECT (?:COALESCE\\(DATABASE|current_setting\\('role')");

  private final AtomicInteger remainingCallCount = new AtomicInteger(-1);
  private volatile CompletableFuture<Void> paused = new CompletableFuture<>();
  private volatile CompletableFuture<Void> resumed = new CompletableFuture<>();

  private volatile boolean countsOnlyCommits;
  private volatile Consumer<String> executionListener = sql -> {};

  @SuppressWarnings("ThreadLocalUsage") // A condition applies to one instance.
  private final ThreadLocal<Callable<Boolean>> replyLossCondition = new ThreadLocal<>();

  public DataSource wrapDataSource(DataSource pool) {
    return wrapObject(DataSource.class, pool, "");
  }

  /** Passes the SQL of each later execution of a statement to {@code listener}. */
  public void setExecutionListener(Consumer<String> listener) {
    executionListener = listener;
  }

  /** Lets {@code callCount} statements and commits pass, and pauses before the next. */
  public void pauseAfter(int callCount) {
    paused = new CompletableFuture<>();
    resumed = new CompletableFuture<>();
    countsOnlyCommits = false;
    remainingCallCount.set(callCount);
  }

  /** Moves a pending pause, so that {@code callCount} calls pass from now on. */
  public void skipCalls(int callCount) {
    remainingCallCount.set(callCount);
  }

  public void pauseBeforeCommit() {
    pauseAfter(0);
    countsOnlyCommits = true;
  }

  public boolean isPaused() {
    return paused.isDone();
  }

  /** Returns false if {@code work} ended before it reached the pause. */
  public boolean waitUntilPaused(CompletableFuture<?> work) throws Exception {
    CompletableFuture.anyOf(paused, work).get(TIMEOUT_S, TimeUnit.SECONDS);
    remainingCallCount.set(-1);
    return paused.isDone();
  }

  /** Fails the calling thread's first call after which {@code condition} holds. */
  public void loseReplyOnce(Callable<Boolean> condition) {
    replyLossCondition.set(condition);
  }

  public void resume() {
    resumed.complete(null);
  }

  /** Lets the paused call pass, and pauses before the next. */
  public void resumeForOneCall() {
    CompletableFuture<Void> resumption = resumed;
    pauseAfter(0);
    resumption.complete(null);
  }

  private <T> T wrapObject(Class<T> type, Object target, String preparedSql) {
    AtomicBoolean hasStatement = new AtomicBoolean(); // Before one, there is nothing to commit.
    return Interceptors.createProxy(
        type,
        target,
        (method, arguments, invocation) -> {
          if (Thread.currentThread().getName().equals("quorate-catalog")
              || (arguments != null
                  && arguments[0] instanceof String sql
                  && NAMESPACE_QUERY.matcher(sql).lookingAt())) {
            return invocation.call();
          }
          String name = method.getName();
          if (name.startsWith("execute")) {
            executionListener.accept(
                arguments != null && arguments[0] instanceof String text ? text : preparedSql);
          }
          boolean reachesDatabase =
              (name.startsWith("execute") && !countsOnlyCommits)
                  || name.equals("commit")
                  || (name.equals("execute") && arguments != null && "COMMIT".equals(arguments[0]))
                  || (name.equals("setAutoCommit")
                      && (Boolean) arguments[0]
                      && hasStatement.get()
                      && !((Connection) target).getAutoCommit());
          if (reachesDatabase && remainingCallCount.getAndDecrement() == 0) {
            CompletableFuture<Void> resumption = resumed;
            paused.complete(null);
            resumption.get(TIMEOUT_S, TimeUnit.SECONDS);
          }
          Object result = invocation.call();
          // The driver answers isClosed by itself, so that call has no reply to lose.
          if (!name.equals("isClosed")
              && replyLossCondition.get() != null
              && replyLossCondition.get().call()) {
            replyLossCondition.remove();
            throw new SQLException("The reply was lost", "08006");
          }
          Class<?> resultType = method.getReturnType();
          hasStatement.compareAndSet(false, Statement.class.isAssignableFrom(resultType));
          return resultType == Connection.class || Statement.class.isAssignableFrom(resultType)
              ? wrapObject(
                  resultType, result, name.equals("prepareStatement") ? (String) arguments[0] : "")
              : result;
        });
  }
}
