package dev.quorate.spring.internal.context;

import java.lang.reflect.Field;
import java.lang.reflect.MalformedParameterizedTypeException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.springframework.core.ResolvableType;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.stereotype.Component;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.context.request.async.DeferredResult;

/** The fields of a class whose declared types can lead to a future or a {@code DeferredResult}. */
final class ResultFields {
  /** Counts fields, type arguments and array dimensions. */
  private static final int MAX_TYPE_DEPTH = 4;

  private static final ClassValue<ResultFields> FIELDS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected ResultFields computeValue(Class<?> type) {
          return new ResultFields(type);
        }
      };

  /** Caches {@link #hasResultField}, which would otherwise visit each path between two classes. */
  private static final ClassValue<Map<Integer, Boolean>> HAS_RESULT_FIELD =
      new ClassValue<>() {
        @Override
        protected Map<Integer, Boolean> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private final boolean isClosureOrRecord;
  private final boolean isComponent;
  private final List<Field> instanceFields;
  private final List<Field> beanFields;

  private ResultFields(Class<?> type) {
    isClosureOrRecord = type.isSynthetic() || type.isAnonymousClass() || type.isRecord();
    isComponent = !isClosureOrRecord && isComponentClass(type);
    List<Field> fields = listFields(type);
    instanceFields =
        fields.stream()
            .filter(field -> !isStatic(field))
            .filter(
                field ->
                    (isClosureOrRecord && field.getDeclaringClass() == type)
                        || canHoldResult(field, MAX_TYPE_DEPTH))
            .filter(Field::trySetAccessible)
            .toList();
    Class<?> outermostClass = ClassUtils.getUserClass(type).getNestHost();
    beanFields =
        Stream.concat(
                instanceFields.stream(),
                Stream.concat(fields.stream(), listFields(outermostClass).stream())
                    .distinct()
                    .filter(field -> isStatic(field) && canHoldResult(field, MAX_TYPE_DEPTH))
                    .filter(Field::trySetAccessible))
            .toList();
  }

  static ResultFields forClass(Class<?> type) {
    return FIELDS_BY_CLASS.get(type);
  }

  static boolean isComponentClass(Class<?> type) {
    return AnnotatedElementUtils.hasAnnotation(type, Component.class);
  }

  /** Returns none for a component, because its fields are roots of the search. */
  List<Field> listInstanceFields() {
    return isComponent ? List.of() : instanceFields;
  }

  /** Includes the static fields, and those of the top-level class around this one. */
  List<Field> listBeanFields() {
    return beanFields;
  }

  boolean isClosureOrRecord() {
    return isClosureOrRecord;
  }

  private static boolean canHoldResult(Field field, int maxDepth) {
    try {
      return (maxDepth == MAX_TYPE_DEPTH && field.getType() == Object.class)
          || canHoldResult(ResolvableType.forField(field), maxDepth);
    } catch (TypeNotPresentException | MalformedParameterizedTypeException | LinkageError absent) {
      return false; // The type belongs to an absent optional dependency.
    }
  }

  private static boolean canHoldResult(ResolvableType type, int maxDepth) {
    Class<?> rawType = type.toClass();
    if (isResultClass(rawType)) {
      return true;
    }
    if (maxDepth == 0) {
      return false;
    }
    if (type.isArray()) {
      return canHoldResult(type.getComponentType(), maxDepth - 1);
    }
    return Arrays.stream(type.getGenerics())
            .anyMatch(argument -> canHoldResult(argument, maxDepth - 1))
        || hasResultField(rawType, maxDepth - 1);
  }

  private static boolean hasResultField(Class<?> type, int maxDepth) {
    Map<Integer, Boolean> answerByDepth = HAS_RESULT_FIELD.get(type);
    Boolean hasResultField = answerByDepth.get(maxDepth);
    if (hasResultField == null) {
      hasResultField =
          listFields(type).stream()
              .anyMatch(field -> !isStatic(field) && canHoldResult(field, maxDepth));
      answerByDepth.put(maxDepth, hasResultField);
    }
    return hasResultField;
  }

  private static boolean isResultClass(Class<?> type) {
    return DeferredResult.class.isAssignableFrom(type)
        || CompletionStage.class.isAssignableFrom(type)
        || type == Future.class;
  }

  private static boolean isStatic(Field field) {
    return Modifier.isStatic(field.getModifiers());
  }

  /** Returns none for the classes of the JDK and Spring, whose results no handler returns. */
  private static List<Field> listFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    try {
      ReflectionUtils.doWithFields(
          type,
          fields::add,
          field -> {
            String className = field.getDeclaringClass().getName();
            return !field.getType().isPrimitive()
                && !className.startsWith("java.")
                && !className.startsWith("org.springframework.");
          });
    } catch (IllegalStateException missingFieldType) {
      return List.of(); // The class has a field of an absent optional dependency.
    }
    return List.copyOf(fields);
  }
}
