package dev.quorate.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionRolledBackException;
import io.micrometer.tracing.Span;
import io.micrometer.tracing.Tracer;
import io.micrometer.tracing.otel.bridge.OtelCurrentTraceContext;
import io.micrometer.tracing.otel.bridge.OtelTracer;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;

@QuorateTest
@SpringBootTest(
    classes = {Shop.class, QuorateExtensionTest.Tracing.class},
    properties = {
      "quorate.resource-name=shop",
      "logging.level.root=off",
      "spring.main.banner-mode=off"
    })
class QuorateExtensionTest {
  private static final InMemorySpanExporter SPANS = InMemorySpanExporter.create();

  @Autowired Shop shop;
  @Autowired Shop.Orders orders;
  @Autowired JdbcTemplate jdbc;
  @Autowired Tracer tracer;

  static class Tracing {
    @Bean
    Tracer tracer() {
      var provider =
          SdkTracerProvider.builder().addSpanProcessor(SimpleSpanProcessor.create(SPANS)).build();
      return new OtelTracer(provider.get("test"), new OtelCurrentTraceContext(), event -> {});
    }
  }

  @Test
  void injectedRollbackIsSettledAfterTheWait(LocalCluster cluster) {
    cluster.failNextCommit(CommitFailure.ROLLBACK);
    assertThatThrownBy(() -> orders.placeOrder("a"))
        .isInstanceOf(TransactionRolledBackException.class);

    cluster.waitUntilSettled();

    assertThat(jdbc.queryForList("SELECT * FROM quorate_undo WHERE payload IS NOT NULL")).isEmpty();
    assertThat(jdbc.queryForList("SELECT name FROM purchase", String.class)).doesNotContain("a");
    assertThat(shop.calls).containsOnlyOnce("cancel a");
  }

  @Test
  void retryAfterUnknownOutcomeFindsTheRealOne(LocalCluster cluster) {
    cluster.failNextCommit(CommitFailure.UNKNOWN_ROLLBACK);
    cluster.failNextCommit(CommitFailure.UNKNOWN_COMMIT);

    assertThatThrownBy(() -> orders.placeOrder("b")).isInstanceOf(OutcomeUnknownException.class);
    cluster.waitUntilSettled();
    assertThatThrownBy(() -> orders.placeOrder("b")).isInstanceOf(OutcomeUnknownException.class);
    assertThatThrownBy(() -> orders.placeOrder("b"))
        .isInstanceOf(DuplicateTransactionException.class);

    cluster.waitUntilSettled();
    assertThat(shop.calls).containsOnlyOnce("cancel b", "confirm b");
  }

  @Test
  void waitReportsAnUndecidedTransactionOfAPlainClient(LocalCluster cluster) {
    try (QuorateClient client = cluster.connectClient()) {
      GlobalTransaction transaction = client.beginAsync(Duration.ofMinutes(1)).join();
      assertThatThrownBy(() -> cluster.waitUntilSettled(Duration.ZERO))
          .hasMessageStartingWith("1 transactions are undecided");

      cluster.failNextCommit(CommitFailure.UNKNOWN_COMMIT);

      assertThatThrownBy(transaction.commitAsync()::join)
          .hasCauseInstanceOf(OutcomeUnknownException.class);
      assertThat(client.queryOutcome(transaction.getId())).isEqualTo(Outcome.COMMITTED);
    }
  }

  @Test
  void phaseTwoJoinsTheTraceOfItsBranch(LocalCluster cluster) {
    Span request = tracer.nextSpan().start();
    try (Tracer.SpanInScope ignored = tracer.withSpan(request)) {
      cluster.failNextCommit(CommitFailure.ROLLBACK);
      assertThatThrownBy(() -> orders.placeOrder("c"))
          .isInstanceOf(TransactionRolledBackException.class);
      orders.placeOrder("d");
    }
    String traceId = request.context().traceId();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              assertThat(SPANS.getFinishedSpanItems())
                  .filteredOn(span -> span.getTraceId().equals(traceId))
                  .allMatch(span -> span.getParentSpanId().equals(request.context().spanId()))
                  .map(SpanData::getName)
                  .contains(
                      "quorate undo",
                      "quorate cancel payment",
                      "quorate confirm payment",
                      "quorate deliver mail");
              assertThat(shop.events)
                  .anyMatch(event -> String.valueOf(event.traceParent()).contains(traceId));
            });
    cluster.waitUntilSettled();
    assertThat(jdbc.queryForList("SELECT name FROM purchase", String.class))
        .contains("d")
        .doesNotContain("c");
  }
}
