package dev.quorate.spring.internal.jdbc;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.DataSourceOptions.VersionColumn;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.ReplicaDataSource;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.protocol.ResourceName;
import dev.quorate.spring.QuorateProperties;
import dev.quorate.spring.internal.observation.ObservedClient;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.BeanInitializationException;
import org.springframework.beans.factory.SmartInitializingSingleton;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.boot.sql.init.dependency.DatabaseInitializerDetector;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.util.StringUtils;

/**
 * Replaces every data source bean with a {@link ManagedDataSource}. A bean without a resource name
 * stops the startup: leaving it unwrapped would silently exempt its writes from rollback.
 */
public final class DataSourcePostProcessor
    implements DestructionAwareBeanPostProcessor, SmartInitializingSingleton {
  /** Spring Boot sets it on the definitions of Flyway, Liquibase and script initializers. */
  private static final String INITIALIZER_ATTRIBUTE = DatabaseInitializerDetector.class.getName();

  private final ConfigurableListableBeanFactory beanFactory;
  private final Set<String> pendingInitializerNames = ConcurrentHashMap.newKeySet();
  private final Map<String, ManagedDataSource> sourcesByBeanName = new ConcurrentHashMap<>();
  private final Map<String, ManagedReplica> replicasByBeanName = new ConcurrentHashMap<>();

  /** A target of dynamic-datasource, whose name counts as a bean name in the other maps. */
  private record DynamicTarget(String routerBeanName, boolean isPrimary) {}

  private final Map<String, DynamicTarget> dynamicTargetsByName = new ConcurrentHashMap<>();

  public DataSourcePostProcessor(ConfigurableListableBeanFactory beanFactory) {
    this.beanFactory = beanFactory;
    Arrays.stream(beanFactory.getBeanDefinitionNames())
        .filter(name -> beanFactory.getBeanDefinition(name).hasAttribute(INITIALIZER_ATTRIBUTE))
        .forEach(pendingInitializerNames::add);
  }

  @Override
  public Object postProcessBeforeInitialization(Object bean, String beanName) {
    return MigrationDataSource.addGuard(
        bean,
        () -> {
          beanFactory.getBeansOfType(DataSource.class);
          return sourcesByBeanName.values();
        });
  }

  @Override
  public Object postProcessAfterInitialization(Object bean, String beanName) {
    pendingInitializerNames.remove(beanName);
    if (!(bean instanceof DataSource source) || isDisabled(findSettings(beanName))) {
      return bean;
    }
    if (source instanceof QuorateDataSource) {
      TransactionAwareProxies.verifyDataSource(source, beanName);
    }
    if (Routers.isDynamicRouter(source)) {
      wrapDynamicTargets(source, beanName);
    }
    UnaryOperator<DataSource> wrapper =
        target -> TransactionAwareProxies.insertWrapper(target, pool -> wrapPool(pool, beanName));
    ReadOnlySources.wrapReplicas(source, wrapper, beanName);
    return RouterGuards.addGuard(isWrapped(source) ? source : wrapper.apply(source), beanName);
  }

  /** Returns whether the writes of the bean {@code source} would escape an undo unintentionally. */
  public boolean needsWrapper(DataSource source, String beanName) {
    return !isWrapped(source) && !isDisabled(findSettings(beanName));
  }

  /** Starts phase two for every database, also if beans are lazy: orders may be pending. */
  @Override
  public void afterSingletonsInstantiated() {
    pendingInitializerNames.forEach(beanFactory::getBean);
    pendingInitializerNames.clear();
    checkSettingsApply(beanFactory.getBeansOfType(DataSource.class).keySet());
    replicasByBeanName.values().forEach(ManagedReplica::resolvePrimary);
    MappedVersions.declareVersions(beanFactory, sourcesByBeanName.values());
    for (Map.Entry<String, ManagedDataSource> entry : sourcesByBeanName.entrySet()) {
      ManagedDataSource source = entry.getValue();
      try {
        DataSource wrapper = source.obtainWrapper();
        TransactionAwareProxies.verifyConnection(
            Objects.requireNonNull(source.getTargetDataSource()), entry.getKey());
        if (wrapper instanceof QuorateDataSource undoWrapper) {
          declareRemainingVersions(entry.getKey(), source);
          undoWrapper.awaitDeclarations();
        }
      } catch (SQLException failure) {
        throw new BeanInitializationException(
            "Could not open resource " + source.getResourceName(), failure);
      }
    }
  }

  @Override
  public boolean requiresDestruction(Object bean) {
    return bean instanceof DataSource;
  }

  @Override
  public void postProcessBeforeDestruction(Object bean, String beanName) {
    closeSource(beanName);
    dynamicTargetsByName.forEach(
        (name, target) -> {
          if (target.routerBeanName.equals(beanName)) {
            closeSource(name);
          }
        });
  }

  private void wrapDynamicTargets(DataSource router, String beanName) {
    var unused = obtainClient(beanName);
    String primaryName = Routers.getPrimaryName(router);
    Routers.wrapDynamicTargets(
        router,
        (pool, name) -> {
          if (sourcesByBeanName.containsKey(name) && !isWrapped(pool)) {
            throw new IllegalArgumentException(
                "Two data sources have the name '" + name + "'; rename one");
          }
          dynamicTargetsByName.put(name, new DynamicTarget(beanName, name.equals(primaryName)));
          return isWrapped(pool) ? pool : wrapPool(pool, name);
        });
  }

  private void closeSource(String beanName) {
    ManagedDataSource source = sourcesByBeanName.remove(beanName);
    if (source != null) {
      source.closeWrapper();
    }
  }

  /** Ignored settings would drop, for example, the lower bound of a reservable column. */
  private void checkSettingsApply(Set<String> beanNames) {
    QuorateProperties properties = beanFactory.getBean(QuorateProperties.class);
    Set<String> configuredNames = properties.dataSources().keySet();
    for (String name : configuredNames) {
      if (!sourcesByBeanName.containsKey(name)
          && !replicasByBeanName.containsKey(name)
          && !isDisabled(properties.dataSources().get(name))) {
        throw new IllegalArgumentException(
            "quorate.data-sources." + name + " names no pool among the beans " + beanNames);
      }
    }
    if (properties.dataSource() != null
        && !isDisabled(properties.dataSource())
        && sourcesByBeanName.keySet().stream()
            .noneMatch(name -> isDefaultBean(name) && !configuredNames.contains(name))) {
      throw new IllegalArgumentException(
          "quorate.data-source applies to none of the beans " + beanNames);
    }
  }

  /** An undo must advance a version and restore any other column, and a name cannot decide that. */
  private void declareRemainingVersions(String beanName, ManagedDataSource source)
      throws SQLException {
    DataSourceProperties settings = Objects.requireNonNull(findSettings(beanName));
    List<String> undeclaredNames = new ArrayList<>();
    for (VersionColumn version : source.listUndeclaredVersions()) {
      if (settings.isVersionInEveryTable(version.column())) {
        source.addVersionColumn(version);
      } else {
        undeclaredNames.add(version.table() + "." + version.column());
      }
    }
    if (!undeclaredNames.isEmpty()) {
      throw new IllegalArgumentException(
          ("State whether the columns %1$s of resource %2$s are used for optimistic locking. If so, set"
                  + " %3$s.version-columns[0].column=%4$s, which applies to every table unless you also set"
                  + " its .table. List the other tables in %3$s.unversioned-tables. See the upgrade steps in CHANGELOG.md")
              .formatted(
                  undeclaredNames,
                  source.getResourceName(),
                  getSettingsPrefix(beanName),
                  StringUtils.unqualify(undeclaredNames.get(0))));
    }
  }

  private @Nullable DataSourceProperties findSettings(String beanName) {
    QuorateProperties properties = beanFactory.getBean(QuorateProperties.class);
    DataSourceProperties settings = properties.dataSources().get(beanName);
    return settings == null && isDefaultBean(beanName)
        ? Objects.requireNonNullElse(properties.dataSource(), DataSourceProperties.DEFAULTS)
        : settings;
  }

  private String getSettingsPrefix(String beanName) {
    return beanFactory.getBean(QuorateProperties.class).dataSources().containsKey(beanName)
        ? "quorate.data-sources." + beanName
        : "quorate.data-source";
  }

  private static boolean isDisabled(@Nullable DataSourceProperties settings) {
    return settings != null && !settings.enabled();
  }

  private DataSource wrapPool(DataSource pool, String beanName) {
    QuorateProperties properties = beanFactory.getBean(QuorateProperties.class);
    DataSourceProperties settings = findSettings(beanName);
    String primaryName = settings == null ? null : settings.replicaOf();
    if (primaryName != null) {
      ManagedReplica replica =
          new ManagedReplica(
              pool,
              () ->
                  WrappedDatabases.findTargets(
                          dynamicTargetsByName.containsKey(primaryName)
                              ? sourcesByBeanName.get(primaryName)
                              : beanFactory.getBean(primaryName, DataSource.class))
                      .getPrimaryOf(beanName));
      replicasByBeanName.put(beanName, replica);
      return replica;
    }
    String resourceName = settings == null ? null : settings.resourceName();
    if (resourceName == null && isDefaultBean(beanName)) {
      resourceName = properties.resourceName();
    }
    if (settings == null || resourceName == null) {
      throw new IllegalArgumentException(describeMissingName(beanName));
    }
    if (hasRouter(pool)) {
      throw new IllegalArgumentException(
          "Data source bean '%s' routes to several databases; declare each target as a bean, and set replica-of for a read replica"
              .formatted(beanName));
    }
    TransactionAwareProxies.verifyDataSource(pool, beanName);
    DataSourceOptions.Builder options = settings.createOptionsBuilder();
    if (settings.phaseTwo() != null) {
      options.setPhaseTwoDataSource(
          PhaseTwoPools.createPool(pool, settings.phaseTwo(), resourceName));
    }
    ManagedDataSource source =
        new ManagedDataSource(
            pool,
            obtainClient(beanName),
            new ResourceName(resourceName),
            settings.mode(),
            options.build(),
            () -> !pendingInitializerNames.isEmpty(),
            () -> pendingInitializerNames.stream().anyMatch(beanFactory::isCurrentlyInCreation));
    sourcesByBeanName.put(beanName, source);
    return source;
  }

  /** Makes the client outlive the data source at shutdown. */
  private QuorateClient obtainClient(String dataSourceBeanName) {
    var client = beanFactory.resolveNamedBean(ObservedClient.class);
    beanFactory.registerDependentBean(client.getBeanName(), dataSourceBeanName);
    return client.getBeanInstance().getProxy();
  }

  private boolean isDefaultBean(String beanName) {
    DynamicTarget target = dynamicTargetsByName.get(beanName);
    if (target != null && !target.routerBeanName.equals(beanName)) {
      return target.isPrimary && isDefaultBean(target.routerBeanName);
    }
    return beanFactory.getBeanNamesForType(DataSource.class, true, false).length == 1
        || (beanFactory.containsBeanDefinition(beanName)
            && beanFactory.getBeanDefinition(beanName).isPrimary());
  }

  private String describeMissingName(String beanName) {
    String prefix = "quorate.data-sources." + beanName;
    if (dynamicTargetsByName.containsKey(beanName) && !isDefaultBean(beanName)) {
      return "Target '%s' of dynamic-datasource has no resource name. Set %2$s.resource-name, or %2$s.replica-of for a read replica"
          .formatted(beanName, prefix);
    }
    return "Data source bean '%s' has no resource name. Set %s.resource-name, or set %s.enabled to false"
        .formatted(beanName, isDefaultBean(beanName) ? "quorate" : prefix, prefix);
  }

  private static boolean hasRouter(@Nullable DataSource source) {
    return Routers.isRouter(source)
        || (source instanceof DelegatingDataSource proxy && hasRouter(proxy.getTargetDataSource()));
  }

  static boolean isWrapped(@Nullable DataSource source) {
    if (source instanceof ManagedDataSource
        || source instanceof QuorateDataSource
        || source instanceof PreparedDataSource
        || source instanceof ManagedReplica
        || source instanceof ReplicaDataSource) {
      return true;
    }
    if (source != null && Routers.isRouter(source)) {
      return Routers.streamTargets(source).allMatch(DataSourcePostProcessor::isWrapped);
    }
    return source instanceof DelegatingDataSource proxy && isWrapped(proxy.getTargetDataSource());
  }
}
