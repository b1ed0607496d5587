package org.springframework.kafka;

import java.util.function.IntConsumer;
import org.springframework.transaction.support.TransactionSynchronization;

/** Like that of a transactional {@code KafkaTemplate}, it is in a package of Spring. */
public record BrokerSynchronization(IntConsumer statusConsumer)
    implements TransactionSynchronization {
  @Override
  public void afterCompletion(int status) {
    statusConsumer.accept(status);
  }
}
