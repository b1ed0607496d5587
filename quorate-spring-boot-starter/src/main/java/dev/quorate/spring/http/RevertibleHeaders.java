package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import dev.quorate.spring.internal.context.DecisionListeners;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.ServletResponseWrapper;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeansException;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.http.HttpHeaders;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Passes headers and cookies to the container at once, and reverts the changes of a global
 * transaction that does not commit. Values that the container adds itself, such as the session's
 * cookie, remain. See journal/bugs/spring/deferred-headers-are-lost.md.
 */
final class RevertibleHeaders extends HttpServletResponseWrapper {
  private static final String TOMCAT_RESPONSE_CLASS =
      "org.apache.catalina.connector.ResponseFacade";

  private record Change(
      List<DecisionListeners> initiators,
      String name,
      List<String> removedValues,
      List<String> addedValues) {}

  private final List<Change> changes = new ArrayList<>();
  private final Set<DecisionListeners> observedInitiators = new HashSet<>();
  private boolean hasRequestEnded;

  RevertibleHeaders(HttpServletResponse response) {
    super(response);
  }

  @Override
  public void setHeader(String name, @Nullable String value) {
    changeHeader(name, () -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, @Nullable String value) {
    changeHeader(name, () -> super.addHeader(name, value));
  }

  @Override
  public void setIntHeader(String name, int value) {
    changeHeader(name, () -> super.setIntHeader(name, value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    changeHeader(name, () -> super.addIntHeader(name, value));
  }

  @Override
  public void setDateHeader(String name, long date) {
    changeHeader(name, () -> super.setDateHeader(name, date));
  }

  @Override
  public void addDateHeader(String name, long date) {
    changeHeader(name, () -> super.addDateHeader(name, date));
  }

  @Override
  public void addCookie(Cookie cookie) {
    changeHeader(HttpHeaders.SET_COOKIE, () -> super.addCookie(cookie));
  }

  @Override
  public synchronized void reset() {
    super.reset();
    changes.clear();
  }

  /** Follows the end of a synchronous request, which an undecided transaction can outlive. */
  synchronized void endRequest(boolean isSuccess) {
    if (!isSuccess) {
      observedInitiators.stream()
          .filter(initiator -> !initiator.isDecided())
          .forEach(this::revertChanges);
    }
    hasRequestEnded = true;
  }

  /** The type and the length describe the body, which has its own deferral. */
  private void changeHeader(@Nullable String name, Runnable action) {
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    if (initiators.isEmpty()
        || name == null
        || name.equalsIgnoreCase(HttpHeaders.CONTENT_TYPE)
        || name.equalsIgnoreCase(HttpHeaders.CONTENT_LENGTH)
        || isInCommitCallback()) {
      action.run();
    } else {
      recordChange(initiators, name, action);
    }
  }

  /**
   * Spring Security and Spring Session write their headers only once, at the first flush. Spring
   * Security also does so before an include. These belong to the response, whatever the
   * transaction's outcome.
   */
  private static boolean isInCommitCallback() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(RevertibleHeaders::isCommitCallback));
  }

  private static boolean isCommitCallback(StackWalker.StackFrame frame) {
    return frame.getClassName().endsWith(".HeaderWriterFilter$HeaderWriterResponse")
        ? frame.getMethodName().equals("onResponseCommitted")
        : frame.getClassName().endsWith(".OnCommittedResponseWrapper")
            && frame.getMethodName().equals("doOnResponseCommitted");
  }

  private synchronized void recordChange(
      List<DecisionListeners> initiators, String name, Runnable action) {
    List<String> before = List.copyOf(getHeaders(name));
    action.run();
    List<String> after = List.copyOf(getHeaders(name));
    changes.add(
        new Change(initiators, name, subtractValues(before, after), subtractValues(after, before)));
    for (DecisionListeners initiator : initiators) {
      if (observedInitiators.add(initiator)) {
        initiator.addOutputReverter(() -> revertChanges(initiator));
      }
    }
  }

  private synchronized void revertChanges(DecisionListeners initiator) {
    if (hasRequestEnded || isCommitted()) {
      return;
    }
    List<Change> reverted =
        changes.stream().filter(change -> change.initiators().contains(initiator)).toList();
    changes.removeIf(change -> change.initiators().contains(initiator));
    for (int index = reverted.size() - 1; index >= 0; index--) {
      Change change = reverted.get(index);
      replaceValues(change.name(), change.addedValues(), change.removedValues());
    }
    initiator.addOutputRestorer(() -> restoreChanges(reverted));
  }

  /** Follows the commit that a retry has confirmed after an unknown outcome. */
  private synchronized boolean restoreChanges(List<Change> reverted) {
    if (!hasRequestEnded) {
      reverted.forEach(
          change -> replaceValues(change.name(), change.removedValues(), change.addedValues()));
      changes.addAll(reverted);
    }
    return true;
  }

  private void replaceValues(String name, List<String> oldValues, List<String> newValues) {
    List<String> values = subtractValues(List.copyOf(getHeaders(name)), oldValues);
    values.addAll(newValues);
    if (values.isEmpty()) {
      removeHeader(name);
    } else {
      super.setHeader(name, values.get(0));
      values.subList(1, values.size()).forEach(value -> super.addHeader(name, value));
    }
  }

  /** Only since Servlet 6.1 must a null value remove the header. The last resort is no text. */
  private void removeHeader(String name) {
    super.setHeader(name, null);
    if (containsHeader(name) && !tryRemoveTomcatHeader(name)) {
      super.setHeader(name, "");
    }
  }

  private boolean tryRemoveTomcatHeader(String name) {
    ServletResponse response = getResponse();
    while (response instanceof ServletResponseWrapper wrapper) {
      response = wrapper.getResponse();
    }
    if (!response.getClass().getName().equals(TOMCAT_RESPONSE_CLASS)) {
      return false;
    }
    try {
      Object headers =
          requireNonNull(
              new DirectFieldAccessor(response)
                  .getPropertyValue("response.coyoteResponse.headers"));
      Method remover = ClassUtils.getMethod(headers.getClass(), "removeHeader", String.class);
      ReflectionUtils.invokeMethod(remover, headers, name);
      return true;
    } catch (BeansException inaccessibleField) {
      return false;
    }
  }

  private static List<String> subtractValues(List<String> values, List<String> subtrahend) {
    List<String> difference = new ArrayList<>(values);
    subtrahend.forEach(difference::remove);
    return difference;
  }
}
