package dev.quorate.spring.internal.transaction;

import dev.quorate.client.TransactionContext;
import java.util.List;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.jdbc.datasource.init.DataSourceInitializer;
import org.springframework.jdbc.datasource.init.DatabasePopulator;

/**
 * Runs the scripts of a {@link DataSourceInitializer} in a local scope. Spring Boot does not count
 * that bean as a migration.
 */
public final class InitializerPostProcessor implements BeanPostProcessor {
  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    if (bean instanceof DataSourceInitializer) {
      DirectFieldAccessor fields = new DirectFieldAccessor(bean);
      for (String fieldName : List.of("databasePopulator", "databaseCleaner")) {
        if (fields.getPropertyValue(fieldName) instanceof DatabasePopulator populator) {
          DatabasePopulator localPopulator =
              connection -> TransactionContext.runLocal(() -> populator.populate(connection));
          fields.setPropertyValue(fieldName, localPopulator);
        }
      }
    }
    return bean;
  }
}
