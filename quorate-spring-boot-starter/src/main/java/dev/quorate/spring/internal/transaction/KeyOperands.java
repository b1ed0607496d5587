package dev.quorate.spring.internal.transaction;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.time.ZoneId;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/** Recognizes the values whose text is the same in every repetition of a request. */
final class KeyOperands {
  private static final List<Class<?>> SCALAR_TYPES =
      List.of(
          CharSequence.class,
          Number.class,
          UUID.class,
          Enum.class,
          Boolean.class,
          Character.class,
          TemporalAccessor.class,
          TemporalAmount.class,
          ZoneId.class);
  private static final List<Class<?>> CONTAINER_TYPES =
      List.of(Optional.class, OptionalInt.class, OptionalLong.class, Record.class, List.class);

  /** Names of a request's identifier, in camel, snake or kebab case, unlike {@code couponId}. */
  private static final Pattern IDENTIFIER_NAME =
      Pattern.compile("(?i).*((request|idempotency|deduplication)[_-]?(id|uuid|key|token)|nonce)");

  private KeyOperands() {}

  /**
   * Returns whether {@code name} suggests that its value tells requests apart. Nothing else
   * distinguishes an optional id from an optional detail, such as a coupon.
   */
  static boolean isIdentifierName(String name) {
    return IDENTIFIER_NAME.matcher(name).matches();
  }

  /**
   * Returns the name of an identifier without a value in the records of {@code operand}, or null.
   */
  static @Nullable String findAbsentIdentifier(@Nullable Object operand, boolean trustsToString) {
    Object value = unwrapOptional(operand);
    if (value instanceof List<?> elements) {
      return elements.stream()
          .map(element -> findAbsentIdentifier(element, trustsToString))
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    } else if (!(value instanceof Record)
        || (trustsToString && hasExplicitToString(value.getClass()))) {
      return null;
    }
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Object part = readComponent(component, value);
      String name =
          isIdentifierName(component.getName()) && isAbsent(part, trustsToString)
              ? component.getName()
              : findAbsentIdentifier(part, trustsToString);
      if (name != null) {
        return name;
      }
    }
    return null;
  }

  /** Throws {@link IllegalArgumentException} if no instance of {@code type} has a stable text. */
  static void checkDeclaredType(Class<?> type) {
    Class<?> boxedType = ClassUtils.resolvePrimitiveIfNecessary(type);
    boolean isConcrete =
        boxedType != Object.class && !Modifier.isAbstract(boxedType.getModifiers());
    if ((isConcrete || type.isArray())
        && !isScalar(boxedType)
        && CONTAINER_TYPES.stream().noneMatch(container -> container.isAssignableFrom(type))) {
      throw createRefusal(type);
    }
  }

  /** Returns the content of an optional, null for an empty one, and any other value itself. */
  static @Nullable Object unwrapOptional(@Nullable Object value) {
    if (value instanceof Optional<?> optional) {
      return optional.orElse(null);
    } else if (value instanceof OptionalInt optional) {
      return optional.isPresent() ? optional.getAsInt() : null;
    } else if (value instanceof OptionalLong optional) {
      return optional.isPresent() ? optional.getAsLong() : null;
    }
    return value;
  }

  /**
   * Returns whether {@code operand} is null or an empty optional, or has only such components.
   *
   * @param trustsToString whether the expression calls {@code toString}, and so declares that the
   *     class's own implementation is stable
   * @throws IllegalArgumentException if its text may differ between equal requests
   */
  static boolean isAbsent(@Nullable Object operand, boolean trustsToString) {
    Object value = unwrapOptional(operand);
    if (value == null) {
      return true;
    }
    Class<?> type = value.getClass();
    if (ClassUtils.getMethod(type, "toString").getDeclaringClass() == Object.class) {
      throw createRefusal(type);
    }
    int componentCount = 0;
    boolean areComponentsAbsent = true;
    if (value instanceof List<?> elements) {
      for (Object element : elements) {
        componentCount++;
        areComponentsAbsent &= isAbsent(element, trustsToString);
      }
    } else if (type.isRecord() && !(trustsToString && hasExplicitToString(type))) {
      for (RecordComponent component : type.getRecordComponents()) {
        componentCount++;
        areComponentsAbsent &= isAbsent(readComponent(component, value), trustsToString);
      }
    } else if (!isScalar(type)
        && (!trustsToString || value instanceof Collection || value instanceof Map)) {
      throw createRefusal(type);
    }
    return componentCount > 0 && areComponentsAbsent;
  }

  private static @Nullable Object readComponent(RecordComponent component, Object value) {
    Method accessor = component.getAccessor();
    ReflectionUtils.makeAccessible(accessor);
    return ReflectionUtils.invokeMethod(accessor, value);
  }

  private static boolean isScalar(Class<?> type) {
    return SCALAR_TYPES.stream().anyMatch(scalar -> scalar.isAssignableFrom(type));
  }

  /** The compiler declares the generated method of a record as final. */
  private static boolean hasExplicitToString(Class<?> recordType) {
    return !Modifier.isFinal(ClassUtils.getMethod(recordType, "toString").getModifiers());
  }

  private static IllegalArgumentException createRefusal(Class<?> type) {
    return new IllegalArgumentException(
        "%s is not a string, a number, a UUID, an enum, a time or a record of those, so its text may differ between equal requests. Use its properties, or call toString() if the class has a stable one"
            .formatted(type.getTypeName()));
  }
}
