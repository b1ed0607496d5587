package dev.quorate.spring.internal.context;

import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.QuorateClient;
import java.util.concurrent.CompletableFuture;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.context.ApplicationListener;
import org.springframework.context.event.ContextRefreshedEvent;

/**
 * Delays confirms and cancels until the application context has its event listeners and has
 * started.
 */
public final class DeferredPhaseTwo implements ApplicationListener<ContextRefreshedEvent> {
  private final CompletableFuture<Boolean> startup = new CompletableFuture<>();

  /** Returns a view of {@code client} whose resources apply no order before the startup. */
  public QuorateClient wrapClient(QuorateClient client) {
    ProxyFactory factory = new ProxyFactory(client);
    factory.addAdvice(
        (MethodInterceptor)
            call -> {
              if (call.getMethod().getName().equals("openResource")
                  && call.getArguments()[1] instanceof PhaseTwoHandler handler) {
                call.getArguments()[1] =
                    (PhaseTwoHandler)
                        batch ->
                            startup.isDone()
                                ? handler.applyBatch(batch)
                                : startup.thenComposeAsync(
                                    ignored -> handler.applyBatch(batch), client.getEventLoop());
              }
              return call.proceed();
            });
    return (QuorateClient) factory.getProxy(QuorateClient.class.getClassLoader());
  }

  @Override
  public void onApplicationEvent(ContextRefreshedEvent event) {
    startup.complete(true);
  }
}
