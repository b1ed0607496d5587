package dev.quorate.spring.http;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.transaction.RequestQueries;
import dev.quorate.spring.internal.context.RequestDispatch;
import dev.quorate.spring.internal.remote.IncomingCall;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.remote.RemoteCall;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parses a request's transaction header, reports its failure to the caller, and clears the thread
 * on every exit. {@link #joinTransaction} is a second filter, which follows authentication.
 */
final class TransactionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionFilter.class);
  private static final String RESPONSE_ATTRIBUTE = ParticipantResponse.class.getName();

  private final transient QuorateClient client;
  private final transient ParticipantHosts hosts;
  private final transient RequestTargets targets;
  private final boolean joinsRequests;

  TransactionFilter(
      QuorateClient client, ParticipantHosts hosts, RequestTargets targets, boolean joinsRequests) {
    this.client = client;
    this.hosts = hosts;
    this.targets = targets;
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
      try {
        deferred
            .getCall()
            .<Boolean, Exception>callInTransaction(
                hasPrincipal,
                () -> {
                  chain.doFilter(request, response);
                  return true;
                });
      } catch (IOException | ServletException | RuntimeException failure) {
        throw failure;
      } catch (Exception undeclared) {
        throw new ServletException(undeclared);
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
        verifyTarget(request, call);
        request.setAttribute(RESPONSE_ATTRIBUTE, new ParticipantResponse(response, call));
        CallablePropagation.registerInterceptor(request);
      } catch (IllegalArgumentException malformedHeader) {
        // Spring Boot omits the message from the response by default.
        LOGGER.warn("A call is refused: {}", malformedHeader.getMessage());
        refuseHeader(response, malformedHeader);
        return;
      }
    }
    try (TransactionContext.Scope ignored = TransactionContext.join(null);
        RequestQueries ignoredQueries = RequestQueries.beginRequest()) {
      if (request.getAttribute(RESPONSE_ATTRIBUTE) instanceof ParticipantResponse deferred) {
        dispatchCall(request, response, deferred, chain);
      } else {
        dispatchRequest(request, response, chain);
      }
    }
  }

  /** Dispatches a request that has joined no transaction. */
  private static void dispatchRequest(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    try {
      if (request.getDispatcherType() == DispatcherType.REQUEST) {
        InitiatorResponse initiatorResponse = new InitiatorResponse(response);
        InitiatorRequest initiatorRequest = new InitiatorRequest(request, initiatorResponse);
        try (RequestDispatch ignored = RequestDispatch.beginDispatch()) {
          chain.doFilter(initiatorRequest, initiatorResponse);
        } catch (IOException | ServletException | RuntimeException failure) {
          initiatorResponse.endRequest(/* isSuccess= */ false);
          throw failure;
        } finally {
          initiatorResponse.endDispatch();
        }
        if (!initiatorRequest.hasStartedAsync()) {
          initiatorResponse.endRequest(/* isSuccess= */ true);
        }
      } else {
        chain.doFilter(request, response);
      }
    } catch (ServletException | RuntimeException failure) {
      if (!UnknownOutcomes.trySendResponse(response, failure)) {
        throw failure;
      }
    }
  }

  private void verifyTarget(HttpServletRequest request, IncomingCall call) {
    if (!targets.isOriginalRequest(request)) {
      LOGGER.warn(
          "Transaction {} rolls back, because its call {} {} arrived as {} {}. If a gateway changes the prefix, set quorate.gateway.removed-prefixes or quorate.gateway.added-prefixes",
          call.getContext(),
          request.getHeader(RemoteCall.REQUEST_METHOD_HEADER),
          request.getHeader(RemoteCall.REQUEST_PATH_HEADER),
          request.getMethod(),
          request.getRequestURI());
      call.markRollbackOnly("a proxy changed the method or path of a call; see quorate.gateway");
    }
  }

  private static void refuseHeader(HttpServletResponse response, Exception cause)
      throws IOException {
    response.setHeader(TransactionContext.ROLLBACK_ONLY_HEADER, "true");
    response.sendError(
        HttpServletResponse.SC_BAD_REQUEST,
        TransactionContext.TRANSACTION_ID_HEADER + ": " + cause.getMessage());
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
      if (deferred.getCall().findHeaderRefusal() == null) {
        throw failure;
      }
      return;
    }
    if (!deferred.isAsynchronous()) {
      // A task may have caused an asynchronous dispatch, before its own future completes.
      if (request.getDispatcherType() == DispatcherType.REQUEST) {
        deferred.getCall().recordReturn();
      }
      deferred.sendResponse();
    }
  }
}
