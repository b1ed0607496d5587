package dev.quorate.spring.internal.remote;

import dev.quorate.client.TransactionContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a transaction header that the application has added to a request, as by forwarding the
 * headers of its own request, from any host that is no participant.
 *
 * @param authority that of the request, before a filter or a load balancer changes it
 */
public record TransactionHeaders(ParticipantHosts hosts, @Nullable String authority) {
  public static final List<String> NAMES =
      List.of(
          TransactionContext.TRANSACTION_ID_HEADER,
          RemoteCall.REQUEST_METHOD_HEADER,
          RemoteCall.REQUEST_PATH_HEADER);

  /** Returns whether {@code name} is one of {@link #NAMES}, in any case. */
  public static boolean isHeaderName(String name) {
    return NAMES.stream().anyMatch(name::equalsIgnoreCase);
  }

  /**
   * Returns whether a request whose transaction header has {@code headerValue} must be sent without
   * {@link #NAMES}.
   *
   * @throws org.springframework.transaction.IllegalTransactionStateException from {@link
   *     ParticipantHosts#acceptsHeader}
   */
  public boolean requiresRemoval(@Nullable String headerValue) {
    return headerValue != null && !hosts.acceptsHeader(authority);
  }
}
