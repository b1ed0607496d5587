package dev.quorate.spring.internal.observation;

import dev.quorate.client.PhaseTwoTracing;
import dev.quorate.protocol.TransactionIds;
import io.micrometer.tracing.Span;
import io.micrometer.tracing.Tracer;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Lazy;

/** Connects {@link PhaseTwoTracing} to Micrometer Tracing, if the application has it. */
@AutoConfiguration
@ConditionalOnClass(Tracer.class)
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
public final class TracingAutoConfiguration {
  @Bean
  @Lazy(false)
  AutoCloseable quorateTracerRegistration(ObjectProvider<Tracer> tracers) {
    Tracer tracer = tracers.getIfUnique();
    return tracer == null ? () -> {} : PhaseTwoTracing.registerTracer(new Adapter(tracer));
  }

  private record Adapter(Tracer tracer) implements PhaseTwoTracing.Tracer {
    @Override
    public @Nullable String findTraceParent() {
      Span span = tracer.currentSpan();
      if (span == null || !Boolean.TRUE.equals(span.context().sampled())) {
        return null;
      }
      // Brave can have ids of 64 bits.
      String traceId = span.context().traceId();
      return "00-"
          + "0".repeat(Math.max(0, 32 - traceId.length()))
          + traceId
          + "-"
          + span.context().spanId()
          + "-01";
    }

    @Override
    public PhaseTwoTracing.Span startSpan(String name, long transactionId, String traceParent) {
      String[] parts = traceParent.split("-", -1);
      Span span =
          tracer
              .spanBuilder()
              .setParent(
                  tracer
                      .traceContextBuilder()
                      .traceId(parts[1])
                      .spanId(parts[2])
                      .sampled(true)
                      .build())
              .name(name)
              .tag(Observations.TRANSACTION_ID_KEY, TransactionIds.format(transactionId))
              .start();
      Tracer.SpanInScope scope = tracer.withSpan(span);
      return new PhaseTwoTracing.Span() {
        @Override
        public void recordFailure(Throwable failure) {
          span.error(failure);
        }

        @Override
        public void close() {
          scope.close();
          span.end();
        }
      };
    }
  }
}
