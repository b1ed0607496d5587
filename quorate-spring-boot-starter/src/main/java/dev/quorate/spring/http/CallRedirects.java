package dev.quorate.spring.http;

import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.spring.internal.remote.IncomingCall;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.http.HttpHeaders;
import org.springframework.http.HttpStatus;
import org.springframework.web.util.UriComponents;
import org.springframework.web.util.UriComponentsBuilder;

/**
 * The redirects to and from one participant's request. An HTTP client follows a redirect below the
 * caller's interceptor: it repeats the transaction header, and drops the response's headers.
 */
final class CallRedirects {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallRedirects.class);

  /** Carries the receipt of a redirecting request to the request that follows it. */
  private static final String RECEIPT_PARAMETER = "quorate-receipt";

  private final IncomingCall call;
  private final CallReceipts receipts;
  private final ParticipantHosts hosts;
  private final String requestMethod;
  private final String serverName;
  private final int serverPort;
  private final boolean hasRedirectReceipt;

  CallRedirects(HttpServletRequest request, IncomingCall call, ParticipantHosts hosts) {
    this.call = call;
    this.hosts = hosts;
    receipts = CallReceipts.forContext(call.getContext());
    requestMethod = request.getMethod();
    serverName = request.getServerName();
    serverPort = request.getServerPort();
    // getParameter would consume the body of a form.
    hasRedirectReceipt =
        receipts.tryAddRedirectReceipt(
            UriComponentsBuilder.newInstance()
                .query(request.getQueryString())
                .build()
                .getQueryParams()
                .getFirst(RECEIPT_PARAMETER));
  }

  /**
   * Replaces a redirect with an error status if its target would hide the request's failure, or get
   * the transaction header without being a participant. Returns whether it did.
   */
  boolean refuseUnsafeRedirect(HttpServletResponse response) {
    String location = findLocation(response);
    if (location == null) {
      return false;
    }
    if (call.isJoined() && !isParticipantLocation(location)) {
      LOGGER.warn(
          "Transaction {} rolls back, because a response redirects to a host that is not in quorate.participant-hosts. Make that call from a NOT_SUPPORTED method",
          call.getContext());
      call.markRollbackOnly("a redirect to a host that is not in quorate.participant-hosts");
    }
    if (!call.getContext().isRollbackOnly()) {
      return false;
    }
    response.setStatus(
        call.isJoined()
            ? HttpServletResponse.SC_INTERNAL_SERVER_ERROR
            : HttpServletResponse.SC_FORBIDDEN);
    return true;
  }

  /** Makes {@code receipt} reach the caller, whether or not its client follows the response. */
  void forwardReceipt(HttpServletResponse response, String receipt) {
    if (!hasRedirectReceipt) {
      response.setHeader(RemoteCall.REQUEST_METHOD_HEADER, requestMethod);
    }
    String location = findLocation(response);
    if (location != null
        && (hasRedirectReceipt || receipts.hasPreparedBranches() || !requestMethod.equals("GET"))) {
      response.setHeader(
          HttpHeaders.LOCATION,
          UriComponentsBuilder.fromUriString(location)
              .replaceQueryParam(RECEIPT_PARAMETER, receipt)
              .build()
              .toUriString());
    }
  }

  private boolean isParticipantLocation(String location) {
    UriComponents target = UriComponentsBuilder.fromUriString(location).build();
    String host = target.getHost();
    int port = target.getPort();
    return host == null
        || (host.equalsIgnoreCase(serverName) && (port < 0 || port == serverPort))
        || hosts.isListedParticipant(port < 0 ? host : host + ':' + port);
  }

  private static @Nullable String findLocation(HttpServletResponse response) {
    return HttpStatus.Series.resolve(response.getStatus()) == HttpStatus.Series.REDIRECTION
        ? response.getHeader(HttpHeaders.LOCATION)
        : null;
  }
}
