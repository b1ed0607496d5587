package dev.quorate.spring.internal.observation;

import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationRegistry;
import java.lang.reflect.Method;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.SmartInitializingSingleton;

/** Creates the observations of docs/reference/spring.md. Each becomes a timer and a span. */
public final class Observations implements SmartInitializingSingleton {
  public static final String OUTCOME_KEY = "outcome";
  public static final String TRANSACTION_ID_KEY = "quorate.transaction.id";

  private final ObjectProvider<ObservationRegistry> registryBean;
  private volatile ObservationRegistry registry = ObservationRegistry.NOOP;

  public Observations(ObjectProvider<ObservationRegistry> registryBean) {
    this.registryBean = registryBean;
  }

  /** The registry is obtained this late because its handlers may depend on a data source. */
  @Override
  public void afterSingletonsInstantiated() {
    registryBean.ifUnique(bean -> registry = bean);
  }

  /** Returns false if the application has no registry, or has not created it yet. */
  boolean hasRegistry() {
    return !registry.equals(ObservationRegistry.NOOP);
  }

  /** Observes a transaction that {@code method} begins. */
  public Observation createTransactionObservation(Method method) {
    return Observation.createNotStarted("quorate.transaction", registry)
        .lowCardinalityKeyValue("class", method.getDeclaringClass().getName())
        .lowCardinalityKeyValue("method", method.getName())
        .lowCardinalityKeyValue(OUTCOME_KEY, "not_begun");
  }

  /** Observes one delivery of a stored event. */
  public Observation createEventObservation(String listenerId) {
    return Observation.createNotStarted("quorate.event", registry)
        .lowCardinalityKeyValue("listener", listenerId);
  }

  /** Observes a thread's wait for the cluster. */
  public Observation createRequestObservation(String operation, String resourceName) {
    return Observation.createNotStarted("quorate.request", registry)
        .contextualName("quorate " + operation)
        .lowCardinalityKeyValue("operation", operation)
        .lowCardinalityKeyValue("resource", resourceName);
  }
}
