package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.TransactionContext;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.annotation.Import;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;

class ParticipantBodyTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {}

  /** Jetty ends a forward by closing the output stream, unless {@code getOutputStream} throws. */
  @Test
  void closingTheStreamKeepsTheTextOfTheWriter(@TempDir Path directory) {
    try (var application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "participant-body",
            "spring.main.web-application-type=servlet")) {
      MockHttpServletRequest request = new MockHttpServletRequest();
      MockHttpServletResponse response = new MockHttpServletResponse();
      Transactions.Work call =
          () -> {
            request.addHeader(
                TransactionContext.TRANSACTION_ID_HEADER,
                IgnoredCalls.createHeader(TransactionContext.getCurrent()));
            application
                .getBean("quorateTransactionFilter", FilterRegistrationBean.class)
                .getFilter()
                .doFilter(
                    request,
                    response,
                    (wrappedRequest, wrappedResponse) -> {
                      wrappedResponse.getWriter().write("label");
                      wrappedResponse.getOutputStream().close();
                    });
          };

      application.getBean(Transactions.class).runAndRollBack(call);

      assertThat(response.getContentAsByteArray()).asString().isEqualTo("label");
    }
  }
}
