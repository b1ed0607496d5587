package dev.quorate.testkit.participant;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.HistoryClock;

/** Carries branch calls to instances, in process or over sockets. It is thread-safe. */
public interface BranchCaller {
  /** Returns false if the instance is known to be down or silent, so that callers prefer others. */
  boolean isResponsive(int instanceIndex);

  /**
   * Runs {@code call} at most once, without blocking. {@code callback} runs exactly once, on any
   * thread, and must not block. Only {@link BranchResult#UNREACHABLE} allows another attempt.
   *
   * @param deadlineUs the {@link HistoryClock} time after which the caller needs no response
   */
  void callBranch(int instanceIndex, BranchCall call, long deadlineUs, BranchCallback callback);
}
