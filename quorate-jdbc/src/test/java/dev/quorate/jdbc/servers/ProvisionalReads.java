package dev.quorate.jdbc.servers;

import dev.quorate.jdbc.ReadMode;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.BeforeTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Lets the local queries of a test of deferred validation return undecided writes. */
@Target({ElementType.TYPE, ElementType.METHOD})
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ProvisionalReads.Extension.class)
public @interface ProvisionalReads {
  /** Sets the mode of the test's thread. */
  final class Extension implements BeforeTestExecutionCallback, AfterTestExecutionCallback {
    @Override
    public void beforeTestExecution(ExtensionContext context) {
      getStore(context).put(ReadMode.class, ReadMode.PROVISIONAL.openScope());
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
      getStore(context).remove(ReadMode.class, ReadMode.Scope.class).close();
    }

    private static ExtensionContext.Store getStore(ExtensionContext context) {
      return context.getStore(ExtensionContext.Namespace.create(Extension.class));
    }
  }
}
