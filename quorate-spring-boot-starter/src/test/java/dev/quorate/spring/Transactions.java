package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.spring.GlobalTransactional.Propagation;
import java.util.concurrent.Callable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.transaction.annotation.Transactional;

/** A bean that runs a test's code under each combination of annotations. */
class Transactions {
  @Autowired private ObjectProvider<Transactions> proxy;

  /** Work that may throw a checked exception. */
  interface Work {
    void run() throws Exception;
  }

  @GlobalTransactional
  public void runGlobal(Work work) throws Exception {
    work.run();
  }

  @GlobalTransactional
  public <T> T callGlobal(Callable<T> work) throws Exception {
    return work.call();
  }

  @Transactional
  @GlobalTransactional
  public void runGlobalAndLocal(Work work) throws Exception {
    work.run();
  }

  @Transactional
  public void runLocal(Work work) throws Exception {
    work.run();
  }

  @GlobalTransactional(timeoutMs = 1_000)
  public void runWithShortTimeout(Work work) throws Exception {
    work.run();
  }

  @GlobalTransactional(propagation = Propagation.MANDATORY)
  public void runMandatory(Work work) throws Exception {
    work.run();
  }

  @GlobalTransactional(propagation = Propagation.REQUIRES_NEW)
  public void runIndependent(Work work) throws Exception {
    work.run();
  }

  @GlobalTransactional(propagation = Propagation.NOT_SUPPORTED)
  public void runOutside(Work work) throws Exception {
    work.run();
  }

  /** Runs {@code work} in a global transaction that then fails. */
  @GlobalTransactional
  public void runAndFail(Work work) throws Exception {
    work.run();
    throw new IntendedFailure();
  }

  /** Like {@link #runAndFail}, but returns normally. */
  public void runAndRollBack(Work work) {
    assertThatThrownBy(() -> proxy.getObject().runAndFail(work))
        .isInstanceOf(IntendedFailure.class);
  }

  /** Asserts that {@code work} returns normally, and that its global transaction rolls back. */
  public void assertRollback(Work work) {
    assertThatThrownBy(() -> proxy.getObject().runGlobal(work))
        .isInstanceOf(TransactionRolledBackException.class);
  }

  /** It is checked, so {@code @Transactional} would commit. */
  static final class IntendedFailure extends Exception {
    private static final long serialVersionUID = 1;
  }
}
