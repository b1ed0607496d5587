package dev.quorate.spring.http;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;

/**
 * Runs each dispatch of a request in the transaction that its header names, or in none, and clears
 * the thread on every exit.
 */
final class TransactionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;
  private static final String CONTEXT_ATTRIBUTE = TransactionContext.class.getName();

  private final transient QuorateClient client;
  private final boolean joinsRequests;

  TransactionFilter(QuorateClient client, boolean joinsRequests) {
    this.client = client;
    this.joinsRequests = joinsRequests;
  }

  /** Marks the transaction of {@code request}, if it has one, before the response is written. */
  static void markRollbackOnly(ServletRequest request) {
    if (request.getAttribute(CONTEXT_ATTRIBUTE) instanceof TransactionContext context) {
      context.markRollbackOnly();
    }
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    String header = request.getHeader(TransactionContext.TRANSACTION_ID_HEADER);
    if (joinsRequests && header != null && request.getDispatcherType() == DispatcherType.REQUEST) {
      try {
        request.setAttribute(CONTEXT_ATTRIBUTE, TransactionContext.fromHeader(header));
      } catch (IllegalArgumentException invalidHeader) {
        response.sendError(
            HttpServletResponse.SC_BAD_REQUEST,
            TransactionContext.TRANSACTION_ID_HEADER + ": " + invalidHeader.getMessage());
        return;
      }
    }
    if (request.getAttribute(CONTEXT_ATTRIBUTE) instanceof TransactionContext context) {
      dispatchInTransaction(request, new ParticipantResponse(response, client, context), chain);
    } else {
      try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
        chain.doFilter(request, response);
      }
    }
  }

  private static void dispatchInTransaction(
      HttpServletRequest request, ParticipantResponse response, FilterChain chain)
      throws IOException, ServletException {
    try (TransactionContext.Scope ignored = response.getContext().bind()) {
      chain.doFilter(request, response);
    } catch (IOException | ServletException | RuntimeException | Error failure) {
      response.getContext().markRollbackOnly();
      throw failure;
    } finally {
      response.reportFailure();
    }
  }
}
