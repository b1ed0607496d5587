package dev.quorate.spring.internal.jdbc;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.proxy.MigrationTarget;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.Set;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.util.MethodInvoker;

/** Guards a migration tool that has its own URL or user, if its database has Quorate's tables. */
final class MigrationDataSource extends DelegatingDataSource {
  private static final Set<String> CLASSES_WITH_SOURCE_FIELD =
      Set.of(
          "liquibase.integration.spring.SpringLiquibase",
          "org.springframework.boot.jdbc.init.DataSourceScriptDatabaseInitializer");

  private final Supplier<Collection<ManagedDataSource>> managedSources;

  private MigrationDataSource(
      DataSource target, Supplier<Collection<ManagedDataSource>> managedSources) {
    super(target);
    this.managedSources = managedSources;
  }

  /** Returns {@code bean}, or a guarded copy of a Flyway bean. The tools are no dependencies. */
  static Object addGuard(Object bean, Supplier<Collection<ManagedDataSource>> managedSources) {
    if (bean.getClass().getName().equals("org.flywaydb.core.Flyway")) {
      Object configuration = invokeMethod(bean, "getConfiguration");
      if (invokeMethod(configuration, "getDataSource") instanceof DataSource source
          && !isGuarded(source)) {
        Object copy =
            invokeMethod(bean, "configure", invokeMethod(configuration, "getClassLoader"));
        invokeMethod(copy, "configuration", configuration);
        invokeMethod(copy, "dataSource", new MigrationDataSource(source, managedSources));
        return requireNonNull(invokeMethod(copy, "load"));
      }
    }
    for (Class<?> type = bean.getClass(); type != null; type = type.getSuperclass()) {
      if (CLASSES_WITH_SOURCE_FIELD.contains(type.getName())) {
        DirectFieldAccessor fields = new DirectFieldAccessor(bean);
        if (fields.getPropertyValue("dataSource") instanceof DataSource source
            && !isGuarded(source)) {
          fields.setPropertyValue("dataSource", new MigrationDataSource(source, managedSources));
        }
      }
    }
    return bean;
  }

  @Override
  public Connection getConnection() throws SQLException {
    for (ManagedDataSource source : managedSources.get()) {
      source.startPhaseTwoIfPrepared();
    }
    MigrationTarget target = MigrationTarget.findTarget(obtainTargetDataSource());
    if (target == null) {
      return super.getConnection();
    }

    Collection<ManagedDataSource> sources = managedSources.get();
    for (ManagedDataSource source : sources) {
      if (target.tryAddResource(requireNonNull(source.getTargetDataSource()))) {
        source.startPendingPhaseTwo();
      }
    }
    Duration timeout =
        sources.stream()
            .map(ManagedDataSource::getLockWaitTimeout)
            .max(Comparator.naturalOrder())
            .orElse(DataSourceOptions.DEFAULTS.lockWaitTimeout());
    int formatVersion =
        sources.stream()
            .mapToInt(ManagedDataSource::getFormatVersion)
            .min()
            .orElse(FormatVersions.V3);
    return target.openConnection(timeout, formatVersion);
  }

  private static boolean isGuarded(DataSource source) {
    try {
      return DataSourcePostProcessor.isWrapped(source)
          || source.isWrapperFor(ManagedDataSource.class);
    } catch (SQLException | UnsupportedOperationException opaqueSource) {
      return false;
    }
  }

  private static @Nullable Object invokeMethod(
      @Nullable Object target, String name, @Nullable Object... arguments) {
    MethodInvoker invoker = new MethodInvoker();
    invoker.setTargetObject(target);
    invoker.setTargetMethod(name);
    invoker.setArguments(arguments);
    try {
      invoker.prepare();
      return invoker.invoke();
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException(
          "Could not guard Flyway's data source: " + name + " failed", failure);
    }
  }
}
