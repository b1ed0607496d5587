package dev.quorate.spring.http;

import dev.quorate.spring.internal.context.DecisionListeners;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.springframework.http.HttpHeaders;

/**
 * Passes the headers and cookies that are set inside a global transaction to the container after
 * its commit, because Servlet 6.0 cannot remove a header. The getters include the deferred headers.
 */
final class DeferredHeaders extends HttpServletResponseWrapper {
  private static final DateTimeFormatter DATE_FORMAT =
      DateTimeFormatter.ofPattern("EEE, dd MMM yyyy HH:mm:ss 'GMT'", Locale.US)
          .withZone(ZoneOffset.UTC);

  /** {@code value} is null for a removal, and for a cookie, which only the container formats. */
  private record Change(
      List<DecisionListeners> initiators,
      String name,
      @Nullable String value,
      boolean replacesValues,
      Runnable action) {}

  private final List<Change> changes = new CopyOnWriteArrayList<>();
  private final Set<DecisionListeners> observedInitiators = new HashSet<>();

  /** Those whose commit a retry has confirmed after an unknown outcome. */
  private final Set<DecisionListeners> confirmedInitiators = new HashSet<>();

  DeferredHeaders(HttpServletResponse response) {
    super(response);
  }

  @Override
  public void setHeader(String name, @Nullable String value) {
    applyOrDefer(name, value, /* replacesValues= */ true, () -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, @Nullable String value) {
    applyOrDefer(name, value, /* replacesValues= */ false, () -> super.addHeader(name, value));
  }

  @Override
  public void setIntHeader(String name, int value) {
    setHeader(name, Integer.toString(value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    addHeader(name, Integer.toString(value));
  }

  @Override
  public void setDateHeader(String name, long date) {
    applyOrDefer(
        name, formatDate(date), /* replacesValues= */ true, () -> super.setDateHeader(name, date));
  }

  @Override
  public void addDateHeader(String name, long date) {
    applyOrDefer(
        name, formatDate(date), /* replacesValues= */ false, () -> super.addDateHeader(name, date));
  }

  @Override
  public void addCookie(Cookie cookie) {
    Cookie copy = (Cookie) cookie.clone();
    applyOrDefer(
        HttpHeaders.SET_COOKIE, null, /* replacesValues= */ false, () -> super.addCookie(copy));
  }

  @Override
  public boolean containsHeader(String name) {
    return hasChange(name) ? getHeader(name) != null : super.containsHeader(name);
  }

  @Override
  public @Nullable String getHeader(String name) {
    return hasChange(name)
        ? getHeaders(name).stream().findFirst().orElse(null)
        : super.getHeader(name);
  }

  @Override
  public Collection<String> getHeaders(String name) {
    if (!hasChange(name)) {
      return super.getHeaders(name);
    }
    List<String> values = new ArrayList<>(super.getHeaders(name));
    for (Change change : changes) {
      if (isVisible(change, name)) {
        if (change.replacesValues()) {
          values.clear();
        }
        if (change.value() != null) {
          values.add(change.value());
        }
      }
    }
    return values;
  }

  @Override
  public Collection<String> getHeaderNames() {
    if (changes.isEmpty()) {
      return super.getHeaderNames();
    }
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    names.addAll(super.getHeaderNames());
    changes.stream().map(Change::name).filter(this::containsHeader).forEach(names::add);
    return names;
  }

  @Override
  public void reset() {
    super.reset();
    changes.clear();
  }

  /** Applies the changes of committed transactions. It must precede their other output. */
  synchronized void applyCommittedChanges() {
    for (Change change : List.copyOf(changes)) {
      if (change.initiators().stream()
          .allMatch(
              initiator -> initiator.isCommitted() || confirmedInitiators.contains(initiator))) {
        changes.remove(change);
        change.action().run();
      }
    }
  }

  /** Follows the end of a synchronous request, which an undecided transaction can outlive. */
  synchronized void endRequest(boolean isSuccess) {
    applyCommittedChanges();
    for (Change change : changes) {
      if (isSuccess && isVisible(change, change.name())) {
        change.action().run();
      }
    }
    changes.clear();
  }

  /** The type and the length describe the body, which has its own deferral. */
  private void applyOrDefer(
      @Nullable String name, @Nullable String value, boolean replacesValues, Runnable action) {
    List<DecisionListeners> initiators = DecisionListeners.listUndecided();
    if (initiators.isEmpty()
        || name == null
        || name.equalsIgnoreCase(HttpHeaders.CONTENT_TYPE)
        || name.equalsIgnoreCase(HttpHeaders.CONTENT_LENGTH)) {
      if (!changes.isEmpty()) {
        applyCommittedChanges();
      }
      action.run();
    } else if (!isCommitted()) {
      deferChange(new Change(initiators, name, value, replacesValues, action));
    }
  }

  private synchronized void deferChange(Change change) {
    changes.add(change);
    for (DecisionListeners initiator : change.initiators()) {
      if (observedInitiators.add(initiator)) {
        initiator.addOutputRestorer(() -> confirmCommit(initiator));
        initiator.addListener(isTransactionCommitted -> applyCommittedChanges());
      }
    }
  }

  private synchronized boolean confirmCommit(DecisionListeners initiator) {
    confirmedInitiators.add(initiator);
    applyCommittedChanges();
    return true;
  }

  private boolean hasChange(String name) {
    return !changes.isEmpty() && changes.stream().anyMatch(change -> isVisible(change, name));
  }

  private static boolean isVisible(Change change, String name) {
    return change.name().equalsIgnoreCase(name)
        && change.initiators().stream()
            .allMatch(initiator -> !initiator.isDecided() || initiator.isCommitted());
  }

  private static String formatDate(long epochMillis) {
    return DATE_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }
}
