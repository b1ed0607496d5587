package dev.quorate.spring.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.ResourceName;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.aopalliance.intercept.MethodInvocation;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.core.DefaultParameterNameDiscoverer;
import org.springframework.core.ParameterNameDiscoverer;
import org.springframework.expression.spel.ExpressionState;
import org.springframework.expression.spel.SpelNode;
import org.springframework.expression.spel.ast.OpPlus;
import org.springframework.expression.spel.standard.SpelExpression;
import org.springframework.expression.spel.standard.SpelExpressionParser;
import org.springframework.expression.spel.support.StandardEvaluationContext;

/**
 * Evaluates {@link GlobalTransactional#key} and {@link GlobalTransactional#hotResource}. It is
 * thread-safe.
 */
final class KeyExpressions {
  private static final SpelExpressionParser PARSER = new SpelExpressionParser();
  private static final ParameterNameDiscoverer NAMES = new DefaultParameterNameDiscoverer();

  private final Map<String, SpelExpression> expressions = new ConcurrentHashMap<>();

  /** Returns null if the call has no key. */
  @Nullable String evaluateKey(MethodInvocation call, String source) {
    return evaluateText(call, source, "key");
  }

  /** Returns null if the call has no hot resource. */
  @Nullable ResourceName evaluateHotResource(MethodInvocation call, String source) {
    String name = evaluateText(call, source, "hotResource");
    try {
      return name == null ? null : new ResourceName(name);
    } catch (IllegalArgumentException invalid) {
      throw MethodResults.createRefusal(
          call, "has an invalid hotResource. " + invalid.getMessage());
    }
  }

  private @Nullable String evaluateText(MethodInvocation call, String source, String attribute) {
    if (source.isEmpty()) {
      return null;
    }
    Method method =
        AopUtils.getMostSpecificMethod(
            call.getMethod(), AopUtils.getTargetClass(requireNonNull(call.getThis())));
    SpelNode expression = expressions.computeIfAbsent(source, PARSER::parseRaw).getAST();
    ExpressionState state = new ExpressionState(new ArgumentContext(call, method, attribute));
    Object key = hasNullOperand(expression, state) ? null : expression.getValue(state);
    if (key == null
        || key instanceof CharSequence
        || key instanceof Number
        || key instanceof UUID) {
      return key == null ? null : key.toString();
    }
    // The text of another object may differ between equal requests.
    throw MethodResults.createRefusal(
        call,
        "has a %s of %s, which is not a string, a number or a UUID"
            .formatted(attribute, key.getClass()));
  }

  /** Concatenating a null would give all such calls one key, which ends in "null". */
  private static boolean hasNullOperand(SpelNode node, ExpressionState state) {
    return node instanceof OpPlus
        && IntStream.range(0, node.getChildCount())
            .mapToObj(node::getChild)
            .anyMatch(operand -> hasNullOperand(operand, state) || operand.getValue(state) == null);
  }

  /** Refuses a misspelled variable, which would be null, so that the call had no key. */
  private static final class ArgumentContext extends StandardEvaluationContext {
    private final MethodInvocation call;
    private final Method method;
    private final String attribute;

    ArgumentContext(MethodInvocation call, Method method, String attribute) {
      this.call = call;
      this.method = method;
      this.attribute = attribute;
    }

    @Override
    public @Nullable Object lookupVariable(String name) {
      String[] parameterNames = NAMES.getParameterNames(method);
      for (int index = 0; index < method.getParameterCount(); index++) {
        if (name.equals("p" + index)
            || (parameterNames != null && name.equals(parameterNames[index]))) {
          return call.getArguments()[index];
        }
      }
      throw MethodResults.createRefusal(
          call,
          "has no parameter '%s' for its %s. Compile with -parameters, or write #p0 for the first one"
              .formatted(name, attribute));
    }
  }
}
