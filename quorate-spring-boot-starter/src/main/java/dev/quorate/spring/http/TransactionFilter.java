package dev.quorate.spring.http;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.remote.IncomingCall;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/**
 * Verifies a request's transaction header, reports its failure to the caller, and clears the thread
 * on every exit. {@link #joinTransaction} is a second filter, which follows authentication.
 */
final class TransactionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;
  private static final String RESPONSE_ATTRIBUTE = ParticipantResponse.class.getName();

  private final transient QuorateClient client;
  private final transient ParticipantHosts hosts;
  private final boolean joinsRequests;

  TransactionFilter(QuorateClient client, ParticipantHosts hosts, boolean joinsRequests) {
    this.client = client;
    this.hosts = hosts;
    this.joinsRequests = joinsRequests;
  }

  /** Marks the transaction of {@code request}, if it has one, before the response is written. */
  static void recordException(ServletRequest request, Throwable exception) {
    if (request.getAttribute(RESPONSE_ATTRIBUTE) instanceof ParticipantResponse deferred) {
      deferred.getCall().recordException(exception);
    }
  }

  /** Runs the rest of {@code chain} in the transaction of {@code request}, if it has one. */
  static void joinTransaction(ServletRequest request, ServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    if (request.getAttribute(RESPONSE_ATTRIBUTE) instanceof ParticipantResponse deferred) {
      boolean hasPrincipal = ((HttpServletRequest) request).getUserPrincipal() != null;
      try (TransactionScope ignored = deferred.getCall().joinTransaction(hasPrincipal)) {
        chain.doFilter(request, response);
      }
    } else {
      chain.doFilter(request, response);
    }
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    String header = request.getHeader(TransactionContext.TRANSACTION_ID_HEADER);
    if (joinsRequests && header != null && request.getDispatcherType() == DispatcherType.REQUEST) {
      try {
        IncomingCall call = new IncomingCall(client, header);
        hosts.attachToContext(call.getContext());
        request.setAttribute(
            RESPONSE_ATTRIBUTE,
            new ParticipantResponse(response, call, new CallRedirects(request, call, hosts)));
        CallablePropagation.registerInterceptor(request);
      } catch (IllegalArgumentException malformedHeader) {
        refuseHeader(response, HttpServletResponse.SC_BAD_REQUEST, malformedHeader);
        return;
      } catch (QuorateException failure) {
        boolean isForged = failure.getCode() == ErrorCode.PERMISSION_DENIED;
        refuseHeader(
            response,
            isForged
                ? HttpServletResponse.SC_FORBIDDEN
                : HttpServletResponse.SC_SERVICE_UNAVAILABLE,
            failure);
        return;
      }
    }
    try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
      if (request.getAttribute(RESPONSE_ATTRIBUTE) instanceof ParticipantResponse deferred) {
        dispatchCall(request, response, deferred, chain);
      } else if (request.getDispatcherType() == DispatcherType.REQUEST) {
        InitiatorResponse initiatorResponse = new InitiatorResponse(response);
        chain.doFilter(new InitiatorRequest(request, initiatorResponse), initiatorResponse);
      } else {
        chain.doFilter(request, response);
      }
    }
  }

  private static void refuseHeader(HttpServletResponse response, int status, Exception cause)
      throws IOException {
    response.setHeader(TransactionContext.ROLLBACK_ONLY_HEADER, "true");
    response.sendError(
        status, TransactionContext.TRANSACTION_ID_HEADER + ": " + cause.getMessage());
  }

  private static void dispatchCall(
      HttpServletRequest request,
      HttpServletResponse response,
      ParticipantResponse deferred,
      FilterChain chain)
      throws IOException, ServletException {
    deferred.setAsynchronous(false);
    try {
      if (request.getDispatcherType() == DispatcherType.REQUEST) {
        chain.doFilter(new ParticipantRequest(request, deferred), deferred);
      } else {
        // An asynchronous dispatch has the wrappers of the first one.
        chain.doFilter(request, response);
      }
    } catch (Throwable failure) {
      deferred.failResponse(
          HttpServletResponse.SC_INTERNAL_SERVER_ERROR, failure.getClass().getName());
      throw failure;
    }
    if (!deferred.isAsynchronous()) {
      deferred.sendResponse();
    }
  }
}
