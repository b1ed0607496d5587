package dev.quorate.spring.internal.remote;

import dev.quorate.client.TransactionContext;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.util.PatternMatchUtils;

/**
 * Decides which hosts get the transaction header, which is a credential. A pattern is a host or
 * {@code host:port}, in which {@code *} matches any text. The longest matching pattern applies.
 *
 * @param transportPatterns the request classes that the application declares to follow no redirect
 */
public record ParticipantHosts(
    List<String> participantPatterns,
    List<String> externalPatterns,
    List<String> transportPatterns) {
  /**
   * For a client that the application has enlisted by itself. It stands for the lists that are
   * attached to each context, or else for those of the running applications.
   */
  public static final ParticipantHosts OF_CONTEXT = new ParticipantHosts(List.of("*"), List.of());

  /** For a client that begins no call. */
  public static final ParticipantHosts ALL_EXTERNAL = new ParticipantHosts(List.of(), List.of("*"));

  private static final List<ParticipantHosts> APPLICATION_HOSTS = new CopyOnWriteArrayList<>();

  public ParticipantHosts(List<String> participantPatterns, List<String> externalPatterns) {
    this(participantPatterns, externalPatterns, List.of());
  }

  /** Makes these lists apply to contexts that have none, until the result is closed. */
  public AutoCloseable registerForApplication() {
    APPLICATION_HOSTS.add(this);
    return () -> APPLICATION_HOSTS.remove(this);
  }

  /** Makes these the lists of the clients that use {@link #OF_CONTEXT}. */
  @SuppressWarnings("ReferenceEquality")
  public void attachToContext(TransactionContext context) {
    if (this != OF_CONTEXT) {
      context.getAttachment(ParticipantHosts.class, () -> this);
    }
  }

  /**
   * Returns null if {@code context} is null or {@code authority} is not that of a participant.
   *
   * @throws IllegalTransactionStateException from {@link #checkCallWithoutTransaction} and {@link
   *     #isParticipant}
   */
  public @Nullable RemoteCall beginCall(
      @Nullable TransactionContext context, @Nullable String authority) {
    if (context == null) {
      checkCallWithoutTransaction(authority);
      return null;
    }
    return isParticipant(context, authority)
        ? new RemoteCall(context, resolveHosts(context).transportPatterns)
        : null;
  }

  /**
   * Precedes a call on a thread without a global transaction.
   *
   * @throws IllegalTransactionStateException if the caller is a coroutine without a scope and
   *     {@code authority} is not external, because a callee that is not strict would commit by
   *     itself
   */
  @SuppressWarnings("ReferenceEquality")
  public void checkCallWithoutTransaction(@Nullable String authority) {
    if (!TransactionContext.isInUnscopedCoroutine()) {
      return;
    }
    ParticipantHosts hosts = this == OF_CONTEXT ? mergeApplicationHosts() : this;
    String address = getAddress(authority);
    int externalLength = findLongestMatch(hosts.externalPatterns, address);
    if (externalLength == 0
        || findLongestMatch(hosts.participantPatterns, address) > externalLength) {
      throw new IllegalTransactionStateException(
          "Quorate refuses a call to %s without a declared scope in a Kotlin coroutine. Add TransactionCoroutineContext.captureScope() to the coroutine's context. If the call belongs to no global transaction, use @LocalWrites or TransactionContext.runLocal. If the host is no participant, list it in quorate.external-hosts. See docs/guides/scopes.md"
              .formatted(address));
    }
  }

  /**
   * Returns whether a call to {@code authority} belongs to the transaction.
   *
   * @throws IllegalTransactionStateException if no pattern matches, because a participant without
   *     the header would commit by itself; {@code context} is then rollback-only
   */
  public boolean isParticipant(TransactionContext context, @Nullable String authority) {
    ParticipantHosts hosts = resolveHosts(context);
    String address = getAddress(authority);
    int participantLength = findLongestMatch(hosts.participantPatterns, address);
    int externalLength = findLongestMatch(hosts.externalPatterns, address);
    if (participantLength == 0 && externalLength == 0) {
      context.markRollbackOnly("a call to the unlisted host " + address);
      throw new IllegalTransactionStateException(
          "Transaction %s calls %s, which is in neither quorate.participant-hosts nor quorate.external-hosts"
              .formatted(context, address));
    }
    return participantLength > externalLength;
  }

  /** Returns the host and the port of {@code url}, which may be the default of its scheme. */
  public static @Nullable String getAuthority(URI url) {
    String authority = url.getRawAuthority();
    if (authority == null
        || authority.lastIndexOf(':')
            > Math.max(authority.lastIndexOf(']'), authority.lastIndexOf('@'))) {
      return authority;
    }
    String scheme = String.valueOf(url.getScheme()).toLowerCase(Locale.ROOT);
    return switch (scheme) {
      case "http" -> authority + ":80";
      case "https" -> authority + ":443";
      default -> authority;
    };
  }

  /**
   * Returns whether {@code authority} may get a transaction header that this client has not added.
   *
   * @throws IllegalTransactionStateException if no pattern matches, because a participant without
   *     the header would commit by itself
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean acceptsHeader(@Nullable String authority) {
    ParticipantHosts hosts = this == OF_CONTEXT ? mergeApplicationHosts() : this;
    String address = getAddress(authority);
    int participantLength = findLongestMatch(hosts.participantPatterns, address);
    int externalLength = findLongestMatch(hosts.externalPatterns, address);
    if (participantLength == 0 && externalLength == 0) {
      throw new IllegalTransactionStateException(
          "A request to %s has the header %s, which is a credential. Remove the header, or list the host in quorate.participant-hosts or quorate.external-hosts"
              .formatted(address, TransactionContext.TRANSACTION_ID_HEADER));
    }
    return participantLength > externalLength;
  }

  @SuppressWarnings("ReferenceEquality")
  private ParticipantHosts resolveHosts(TransactionContext context) {
    return this == OF_CONTEXT
        ? context.getAttachment(ParticipantHosts.class, ParticipantHosts::mergeApplicationHosts)
        : this;
  }

  private static ParticipantHosts mergeApplicationHosts() {
    return new ParticipantHosts(
        APPLICATION_HOSTS.stream().flatMap(hosts -> hosts.participantPatterns.stream()).toList(),
        APPLICATION_HOSTS.stream().flatMap(hosts -> hosts.externalPatterns.stream()).toList(),
        APPLICATION_HOSTS.stream().flatMap(hosts -> hosts.transportPatterns.stream()).toList());
  }

  private static String getAddress(@Nullable String authority) {
    return authority == null
        ? ""
        : authority.substring(authority.lastIndexOf('@') + 1).toLowerCase(Locale.ROOT);
  }

  private static int findLongestMatch(List<String> patterns, String address) {
    int portIndex = address.lastIndexOf(':');
    String host = portIndex > address.lastIndexOf(']') ? address.substring(0, portIndex) : address;
    int maxLength = 0;
    for (String spelling : patterns) {
      String pattern = spelling.toLowerCase(Locale.ROOT);
      if (PatternMatchUtils.simpleMatch(pattern, host)
          || PatternMatchUtils.simpleMatch(pattern, address)) {
        maxLength = Math.max(maxLength, pattern.length());
      }
    }
    return maxLength;
  }
}
