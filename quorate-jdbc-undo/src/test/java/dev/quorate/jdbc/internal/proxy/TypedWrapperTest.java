package dev.quorate.jdbc.internal.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TypedWrapperTest {
  /** The compiler does not report a default method, which would fail or ignore the driver. */
  @ParameterizedTest
  @ValueSource(
      classes = {ConnectionHandle.class, LogicalStatement.class, LogicalPreparedStatement.class})
  void everyMethodIsImplementedInAPublicClass(Class<?> type) {
    assertThat(Arrays.stream(type.getMethods()).filter(Method::isDefault)).isEmpty();
    assertThat(type.getMethods())
        .allMatch(method -> Modifier.isPublic(method.getDeclaringClass().getModifiers()));
  }
}
