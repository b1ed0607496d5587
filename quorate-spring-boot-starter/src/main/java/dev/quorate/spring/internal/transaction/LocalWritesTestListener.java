package dev.quorate.spring.internal.transaction;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalWrites;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.test.context.TestContext;
import org.springframework.test.context.TestContextAnnotationUtils;
import org.springframework.test.context.support.AbstractTestExecutionListener;

/** Applies {@link LocalWrites} to Spring's tests, which are not beans and so have no proxy. */
public final class LocalWritesTestListener extends AbstractTestExecutionListener {
  private static final String CLASS_SCOPE = LocalWrites.class.getName() + ".classScope";
  private static final String METHOD_SCOPE = LocalWrites.class.getName() + ".methodScope";

  /** Outside the listeners of {@code @Transactional} and {@code @Sql}. */
  @Override
  public int getOrder() {
    return HIGHEST_PRECEDENCE;
  }

  @Override
  public void beforeTestClass(TestContext test) {
    if (isClassAnnotated(test)) {
      // The application must start without the scope, as it does in production.
      var unused = test.getApplicationContext();
      test.setAttribute(CLASS_SCOPE, TransactionContext.openLocalScope());
    }
  }

  @Override
  public void beforeTestMethod(TestContext test) {
    // With parallel execution, a method does not run on the thread of its class.
    if (isClassAnnotated(test)
        || AnnotatedElementUtils.hasAnnotation(test.getTestMethod(), LocalWrites.class)) {
      test.setAttribute(METHOD_SCOPE, TransactionContext.openLocalScope());
    }
  }

  @Override
  public void afterTestMethod(TestContext test) {
    closeScope(test, METHOD_SCOPE);
  }

  @Override
  public void afterTestClass(TestContext test) {
    closeScope(test, CLASS_SCOPE);
  }

  private static boolean isClassAnnotated(TestContext test) {
    return TestContextAnnotationUtils.hasAnnotation(test.getTestClass(), LocalWrites.class);
  }

  private static void closeScope(TestContext test, String attributeName) {
    if (test.removeAttribute(attributeName) instanceof TransactionContext.Scope scope) {
      scope.close();
    }
  }
}
