package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.DefaultParameterNameDiscoverer;
import org.springframework.core.annotation.MergedAnnotations;
import org.springframework.expression.ParseException;
import org.springframework.expression.TypedValue;
import org.springframework.expression.spel.ExpressionState;
import org.springframework.expression.spel.SpelNode;
import org.springframework.expression.spel.ast.CompoundExpression;
import org.springframework.expression.spel.ast.Indexer;
import org.springframework.expression.spel.ast.Literal;
import org.springframework.expression.spel.ast.MethodReference;
import org.springframework.expression.spel.ast.OpPlus;
import org.springframework.expression.spel.ast.PropertyOrFieldReference;
import org.springframework.expression.spel.ast.SpelNodeImpl;
import org.springframework.expression.spel.ast.StringLiteral;
import org.springframework.expression.spel.ast.TypeReference;
import org.springframework.expression.spel.ast.ValueRef;
import org.springframework.expression.spel.ast.VariableReference;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.expression.spel.support.StandardEvaluationContext;
import org.springframework.util.ClassUtils;

/**
 * A SpEL expression over the parameters of one method. Every value that it converts to text passes
 * {@link KeyOperands}. It is thread-safe.
 */
final class KeyExpression {
  private static final String HEADER_ANNOTATION_NAME =
      "org.springframework.web.bind.annotation.RequestHeader";

  /** The JDK's methods that convert their arguments to text. */
  private static final Set<String> FORMATTING_METHOD_NAMES =
      Set.of("append", "concat", "format", "formatted", "join", "toString", "valueOf");

  /** The JDK's methods whose result is absent only if their receiver is. */
  private static final Set<String> CONVERSION_METHOD_NAMES =
      Set.of("orElse", "strip", "toLowerCase", "toUpperCase", "trim");

  private static final Set<String> HASH_METHOD_NAMES =
      Set.of("hash", "hashCode", "identityHashCode");

  private final Method method;
  private final @Nullable String @Nullable [] parameterNames;
  private final SpelNodeImpl root;

  /**
   * Whether the expression refers to parameters only once, so that nothing else identifies a call.
   */
  private final boolean hasSingleReference;

  /** What the absence of an operand's value means. */
  private enum AbsencePolicy {
    /** Null removes the key, as in a concatenation. */
    REMOVE_KEY,
    /** A parameter, or a property that names an id, is refused. Others have the text "null". */
    FORMAT_NULL,
    /** The expression supplies a default. */
    USE_DEFAULT
  }

  /** Ends an evaluation, because the text "null" would be shared by all such calls. */
  private static final class AbsentOperandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    AbsentOperandException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  /** One evaluation. It counts the references to parameters that it has evaluated. */
  private final class Evaluation extends StandardEvaluationContext {
    private final @Nullable Object[] arguments;
    private int referenceCount;

    /** The number of references whose operand has become the text "null". */
    private int absentReferenceCount;

    private @Nullable SpelNodeImpl firstAbsentOperand;

    Evaluation(@Nullable Object[] arguments) {
      this.arguments = arguments;
    }

    @Override
    public @Nullable Object lookupVariable(String name) {
      referenceCount++;
      return arguments[getParameterIndex(name)];
    }

    /** Refuses a key without any value of the request, which all such requests would share. */
    void requirePresentReference() {
      if (firstAbsentOperand != null && absentReferenceCount == referenceCount) {
        throw createAbsenceRefusal(firstAbsentOperand.toStringAST());
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if the declared types make {@code source} invalid. */
  KeyExpression(Method method, String source) {
    this.method = method;
    parameterNames = new DefaultParameterNameDiscoverer().getParameterNames(method);
    try {
      SpelNodeImpl parsed = (SpelNodeImpl) new SpelExpressionParser().parseRaw(source).getAST();
      hasSingleReference = countReferences(parsed) == 1;
      insertChecks(parsed);
      root = createOperand(parsed, AbsencePolicy.REMOVE_KEY);
    } catch (ParseException failure) {
      throw new IllegalArgumentException(failure.getSimpleMessage(), failure);
    }
  }

  /**
   * Returns null if an operand is absent.
   *
   * @throws IllegalArgumentException if an operand has no stable text
   */
  @Nullable String evaluateText(@Nullable Object[] arguments) {
    Evaluation context = new Evaluation(arguments);
    try {
      Object value = root.getValue(new ExpressionState(context));
      if (value == null) {
        return null;
      }
      context.requirePresentReference();
      return value.toString();
    } catch (AbsentOperandException absence) {
      return null;
    }
  }

  private int countReferences(SpelNodeImpl node) {
    int referenceCount = findParameterIndex(node) < 0 ? 0 : 1;
    for (int index = 0; index < node.getChildCount(); index++) {
      referenceCount += countReferences((SpelNodeImpl) node.getChild(index));
    }
    return referenceCount;
  }

  private static AbsencePolicy selectPolicy(SpelNodeImpl parent) {
    if (!(parent instanceof MethodReference call)) {
      return AbsencePolicy.REMOVE_KEY;
    }
    return call.getName().equals("toString") && call.getChildCount() == 2
        ? AbsencePolicy.USE_DEFAULT
        : AbsencePolicy.FORMAT_NULL;
  }

  /** SpEL has no hook for a null operand, so the checks become nodes of the parsed tree. */
  private void insertChecks(SpelNodeImpl node) {
    if (node instanceof MethodReference call && HASH_METHOD_NAMES.contains(call.getName())) {
      throw new IllegalArgumentException(
          call.getName() + "() may be equal for different requests, and differ for equal ones");
    }
    boolean formatsChildren =
        node instanceof OpPlus
            || (node instanceof MethodReference call
                && FORMATTING_METHOD_NAMES.contains(call.getName()));
    SpelNodeImpl[] children =
        (SpelNodeImpl[]) requireNonNull(new DirectFieldAccessor(node).getPropertyValue("children"));
    for (int index = 0; index < children.length; index++) {
      SpelNodeImpl child = children[index];
      insertChecks(child);
      if (formatsChildren && !isConstant(child)) {
        children[index] = createOperand(child, selectPolicy(node));
      } else if (child instanceof MethodReference call
          && call.getName().equals("toString")
          && call.getChildCount() == 0) {
        children[index] = new ToStringCall(call);
      }
    }
  }

  /** A static field, such as the locale of a format, does not depend on the request. */
  private static boolean isConstant(SpelNodeImpl node) {
    return node instanceof CompoundExpression
        ? node.getChildCount() == 2
            && node.getChild(0) instanceof TypeReference
            && node.getChild(1) instanceof PropertyOrFieldReference
        : node instanceof Literal literal && literal.getLiteralValue().getValue() != null;
  }

  private SpelNodeImpl createOperand(SpelNodeImpl node, AbsencePolicy policy) {
    KeyOperands.checkDeclaredType(findDeclaredType(node));
    int index = findParameterIndex(node);
    return new Operand(
        node,
        policy,
        index >= 0
            && MergedAnnotations.from(method.getParameterAnnotations()[index])
                .isPresent(HEADER_ANNOTATION_NAME));
  }

  /** Returns {@code Object} unless {@code node} is a parameter, or a path of its properties. */
  private Class<?> findDeclaredType(SpelNodeImpl node) {
    boolean isPath = node instanceof CompoundExpression;
    int parameterIndex = findParameterIndex(isPath ? (SpelNodeImpl) node.getChild(0) : node);
    Class<?> type = parameterIndex < 0 ? Object.class : method.getParameterTypes()[parameterIndex];
    for (int index = 1; isPath && index < node.getChildCount(); index++) {
      if (!(node.getChild(index) instanceof PropertyOrFieldReference property)) {
        return Object.class;
      }
      Method accessor =
          type.isRecord() ? ClassUtils.getMethodIfAvailable(type, property.getName()) : null;
      type =
          accessor != null && accessor.getParameterCount() == 0
              ? accessor.getReturnType()
              : BeanUtils.findPropertyType(property.getName(), type);
    }
    return type;
  }

  /** Returns -1 unless {@code node} is a variable that must name a parameter. */
  private int findParameterIndex(SpelNodeImpl node) {
    String name = node instanceof VariableReference ? node.toStringAST().substring(1) : "this";
    return name.equals("this") ? -1 : getParameterIndex(name);
  }

  /** Refuses a misspelled variable, which would be null, so that the call had no key. */
  private int getParameterIndex(String name) {
    for (int index = 0; index < method.getParameterCount(); index++) {
      if (name.equals("p" + index)
          || (parameterNames != null && name.equals(parameterNames[index]))) {
        return index;
      }
    }
    throw new IllegalArgumentException(
        "The method has no parameter '%s'. Compile with -parameters, or write #p0 for the first one"
            .formatted(name));
  }

  /**
   * Returns whether {@code node} ends with a parameter, a property, an accessor or a lookup of an
   * identifier. Only conversions, such as {@code ?.trim()}, may follow that.
   */
  private boolean namesIdentifier(SpelNodeImpl node) {
    SpelNodeImpl last = node;
    if (node instanceof CompoundExpression) {
      int index = node.getChildCount() - 1;
      while (index > 0 && isConversion(node.getChild(index))) {
        index--;
      }
      last = (SpelNodeImpl) node.getChild(index);
    }
    String name = findName(last);
    return name != null && KeyOperands.isIdentifierName(name);
  }

  private static boolean isConversion(SpelNode node) {
    return node instanceof ToStringCall
        || (node instanceof MethodReference call
            && CONVERSION_METHOD_NAMES.contains(call.getName()));
  }

  /** For a lookup, such as {@code ['Request-Id']} or {@code get('Request-Id')}, returns its key. */
  private @Nullable String findName(SpelNodeImpl node) {
    if (node instanceof PropertyOrFieldReference property) {
      return property.getName();
    } else if (node instanceof MethodReference call
        && KeyOperands.isIdentifierName(call.getName())) {
      return call.getName();
    } else if ((node instanceof Indexer || node instanceof MethodReference)
        && node.getChildCount() == 1
        && node.getChild(0) instanceof StringLiteral key) {
      return (String) key.getLiteralValue().getValue();
    }
    int index = findParameterIndex(node);
    return index < 0 || parameterNames == null ? null : parameterNames[index];
  }

  private static void requireIdentifiers(@Nullable Object value, boolean trustsToString) {
    String name = KeyOperands.findAbsentIdentifier(value, trustsToString);
    if (name != null) {
      throw createAbsenceRefusal("The record component " + name);
    }
  }

  private static IllegalArgumentException createAbsenceRefusal(String operand) {
    return new IllegalArgumentException(
        "%s has no value. Give it a default with ?: or T(java.util.Objects).toString(value, default) to keep the key, or make the expression null for a call without a key"
            .formatted(operand));
  }

  /** A value that becomes text. */
  private final class Operand extends SpelNodeImpl {
    private final SpelNodeImpl node;
    private final AbsencePolicy policy;

    /** A header without a value is absent too, as with an empty {@code defaultValue}. */
    private final boolean isHeader;

    Operand(SpelNodeImpl node, AbsencePolicy policy, boolean isHeader) {
      super(node.getStartPosition(), node.getEndPosition());
      this.node = node;
      this.policy = policy;
      this.isHeader = isHeader;
    }

    @Override
    public TypedValue getValueInternal(ExpressionState state) {
      Evaluation evaluation = (Evaluation) state.getEvaluationContext();
      int earlierPresentCount = evaluation.referenceCount - evaluation.absentReferenceCount;
      TypedValue result = node.getValueInternal(state);
      Object value = KeyOperands.unwrapOptional(result.getValue());
      boolean isNull = value == null || (isHeader && "".equals(value));
      boolean isAbsent = isNull || KeyOperands.isAbsent(value, /* trustsToString= */ false);
      if (isAbsent && policy != AbsencePolicy.USE_DEFAULT) {
        if (hasSingleReference || (isNull && policy == AbsencePolicy.REMOVE_KEY)) {
          throw new AbsentOperandException();
        } else if (findParameterIndex(node) >= 0 || namesIdentifier(node)) {
          throw createAbsenceRefusal(node.toStringAST());
        }
        evaluation.absentReferenceCount = evaluation.referenceCount - earlierPresentCount;
        if (evaluation.firstAbsentOperand == null && evaluation.absentReferenceCount > 0) {
          evaluation.firstAbsentOperand = node;
        }
      } else if (policy != AbsencePolicy.USE_DEFAULT) {
        requireIdentifiers(value, /* trustsToString= */ false);
      }
      // The declared type can have a format, which the conversion to text applies.
      return Objects.equals(value, result.getValue()) ? result : new TypedValue(value);
    }

    @Override
    public String toStringAST() {
      return node.toStringAST();
    }
  }

  /** A call of {@code toString()}, which checks its receiver. */
  private final class ToStringCall extends SpelNodeImpl {
    private final boolean isNullSafe;

    ToStringCall(MethodReference call) {
      super(call.getStartPosition(), call.getEndPosition());
      isNullSafe = call.isNullSafe();
    }

    @Override
    public TypedValue getValueInternal(ExpressionState state) {
      Object receiver = KeyOperands.unwrapOptional(state.getActiveContextObject().getValue());
      if (receiver == null && isNullSafe) {
        return TypedValue.NULL;
      } else if (KeyOperands.isAbsent(receiver, /* trustsToString= */ true)
          && (receiver == null || hasSingleReference)) {
        throw new AbsentOperandException();
      }
      requireIdentifiers(receiver, /* trustsToString= */ true);
      return new TypedValue(requireNonNull(receiver).toString());
    }

    @Override
    protected ValueRef getValueRef(ExpressionState state) {
      return new ValueRef.TypedValueHolderValueRef(getValueInternal(state), this);
    }

    @Override
    public String toStringAST() {
      return "toString()";
    }
  }
}
