package dev.quorate.spring.internal.context;

import java.lang.reflect.Modifier;
import org.springframework.util.ReflectionUtils;

/** Transfers a bean's state to the instance of a subclass that replaces it. */
public final class BeanCopies {
  private BeanCopies() {}

  /**
   * Assigns every instance field of {@code source} to {@code target}, including the final ones,
   * which {@link ReflectionUtils#shallowCopyFieldState} omits.
   */
  public static void copyFields(Object source, Object target) {
    ReflectionUtils.doWithFields(
        source.getClass(),
        field -> {
          if (!field.trySetAccessible()) {
            throw new IllegalStateException(
                "Quorate cannot copy the field %s of a %s. Open its package with --add-opens"
                    .formatted(field, source.getClass().getName()));
          }
          field.set(target, field.get(source));
        },
        field -> !Modifier.isStatic(field.getModifiers()));
  }
}
