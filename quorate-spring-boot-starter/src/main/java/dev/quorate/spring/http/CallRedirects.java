package dev.quorate.spring.http;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import org.springframework.util.StringUtils;
import org.springframework.web.util.UriComponents;
import org.springframework.web.util.UriComponentsBuilder;
import org.springframework.web.util.UriUtils;

/**
 * The redirects to and from one participant's request. An HTTP client follows a redirect below the
 * caller's interceptor: it repeats the transaction header, and drops the response's headers.
 */
final class CallRedirects {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallRedirects.class);

  /** Carries the receipt of a redirecting request to the request that follows it. */
  private static final String RECEIPT_PARAMETER = "quorate-receipt";

  private final IncomingCall call;
  private final ParticipantHosts hosts;
  private final String serverName;
  private final int serverPort;

  CallRedirects(HttpServletRequest request, IncomingCall call, ParticipantHosts hosts) {
    this.call = call;
    this.hosts = hosts;
    serverName = request.getServerName();
    serverPort = request.getServerPort();
    // getParameter would consume the body of a form.
    boolean hasRedirectReceipt =
        CallReceipts.forContext(call.getContext())
            .tryAddRedirectReceipt(
                UriComponentsBuilder.newInstance()
                    .query(request.getQueryString())
                    .build()
                    .getQueryParams()
                    .getFirst(RECEIPT_PARAMETER));
    if (!hasRedirectReceipt && !isOriginalRequest(request)) {
      LOGGER.warn(
          "Transaction {} rolls back, because a proxy has changed the method or path of a call. A gateway that changes more than a path's prefix must remove the headers Quorate-Request-*",
          call.getContext());
      call.markRollbackOnly("a proxy's redirect or rewrite changed the method or path of a call");
    }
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
    String location = findLocation(response);
    if (location != null) {
      response.setHeader(
          HttpHeaders.LOCATION,
          UriComponentsBuilder.fromUriString(location)
              .replaceQueryParam(RECEIPT_PARAMETER, receipt)
              .build()
              .toUriString());
    }
  }

  /** A gateway may add or remove a prefix of the path. */
  private static boolean isOriginalRequest(HttpServletRequest request) {
    String originalMethod = request.getHeader(RemoteCall.REQUEST_METHOD_HEADER);
    String originalPath = request.getHeader(RemoteCall.REQUEST_PATH_HEADER);
    if (originalMethod != null
        && !originalMethod.equals("HEAD")
        && !originalMethod.equals(request.getMethod())) {
      return false;
    }
    if (originalPath == null) {
      return true;
    }
    String expected = normalizePath(originalPath);
    String actual = normalizePath(request.getRequestURI());
    return expected.isEmpty() == actual.isEmpty()
        && (expected.endsWith(actual) || actual.endsWith(expected));
  }

  /** The result has a slash before each segment, and none at its end. */
  private static String normalizePath(String rawPath) {
    return StringUtils.cleanPath(UriUtils.decode(rawPath, UTF_8)).replaceAll("/(?=/|$)", "");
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
