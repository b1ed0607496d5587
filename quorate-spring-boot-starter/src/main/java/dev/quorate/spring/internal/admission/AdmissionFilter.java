package dev.quorate.spring.internal.admission;

import dev.quorate.client.TransactionContext;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.HttpFilter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/** Counts the running requests, and answers an overload that the application has not handled. */
final class AdmissionFilter extends HttpFilter {
  private static final long serialVersionUID = 1;
  private static final int RETRY_AFTER_S = 1;

  private final transient ServiceAdmission service;
  private final boolean joinsRequests;
  private final AtomicInteger busyThreadCount = new AtomicInteger();

  AdmissionFilter(ServiceAdmission service, boolean joinsRequests) {
    this.service = service;
    this.joinsRequests = joinsRequests;
  }

  @Override
  protected void doFilter(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws IOException, ServletException {
    int threadCount = busyThreadCount.incrementAndGet();
    try {
      if (joinsRequests && request.getHeader(TransactionContext.TRANSACTION_ID_HEADER) != null) {
        // Its transaction was admitted by the initiator, and a refusal would waste that work.
        chain.doFilter(request, response);
      } else {
        dispatchRequest(request, response, chain, threadCount);
      }
    } finally {
      busyThreadCount.decrementAndGet();
    }
  }

  private void dispatchRequest(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain, int threadCount)
      throws IOException, ServletException {
    try (RequestAdmission ignored = RequestAdmission.beginRequest(service, threadCount)) {
      try {
        chain.doFilter(request, response);
      } catch (ServletException | RuntimeException failure) {
        if (response.isCommitted() || !RequestAdmission.isRepeatableRefusal(failure)) {
          throw failure;
        }
        // Unlike sendError, this costs no second dispatch.
        response.resetBuffer();
        response.setStatus(HttpServletResponse.SC_SERVICE_UNAVAILABLE);
        response.setIntHeader("Retry-After", RETRY_AFTER_S);
      }
    }
  }
}
