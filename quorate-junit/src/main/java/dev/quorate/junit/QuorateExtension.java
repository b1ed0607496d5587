package dev.quorate.junit;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;
import org.junit.platform.commons.support.AnnotationSupport;

/** Implements {@link QuorateTest}. */
final class QuorateExtension implements AfterEachCallback, ParameterResolver {
  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext test) {
    return parameter.getParameter().getType() == LocalCluster.class;
  }

  @Override
  public LocalCluster resolveParameter(ParameterContext parameter, ExtensionContext test) {
    return requireNonNull(findCluster(test.getRequiredTestClass()));
  }

  /** An unused failure would otherwise affect the next test. */
  @Override
  public void afterEach(ExtensionContext test) {
    List<CommitFailure> unusedFailures =
        requireNonNull(findCluster(test.getRequiredTestClass())).takeFailures();
    if (!unusedFailures.isEmpty()) {
      throw new AssertionError("No commit has followed failNextCommit of " + unusedFailures);
    }
  }

  /** Returns null unless {@code testClass} or an enclosing class is annotated. */
  static @Nullable LocalCluster findCluster(Class<?> testClass) {
    for (Class<?> type = testClass; type != null; type = type.getEnclosingClass()) {
      QuorateTest annotation =
          AnnotationSupport.findAnnotation(type, QuorateTest.class).orElse(null);
      if (annotation != null) {
        return LocalCluster.obtainCluster(annotation.cluster());
      }
    }
    return null;
  }
}
