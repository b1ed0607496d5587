package dev.quorate.spring;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.BranchAction;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.spring.executor.ExecutorPostProcessor;
import dev.quorate.spring.internal.context.DeferredPhaseTwo;
import dev.quorate.spring.internal.events.CallbackPolicy;
import dev.quorate.spring.internal.events.DurableEvents;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import dev.quorate.spring.internal.jdbc.ManagedDataSource;
import dev.quorate.spring.internal.jdbc.RefreshExclusion;
import dev.quorate.spring.internal.local.GlobalEventListenerFactory;
import dev.quorate.spring.internal.local.LocalSuspension;
import dev.quorate.spring.internal.local.OutcomeCallbacks;
import dev.quorate.spring.internal.local.RepositoryPostProcessor;
import dev.quorate.spring.internal.local.ResourceDeclarations;
import dev.quorate.spring.internal.local.TransactionManagerPostProcessor;
import dev.quorate.spring.internal.observation.Observations;
import dev.quorate.spring.internal.observation.ObservedClient;
import dev.quorate.spring.internal.remote.ParticipantHosts;
import dev.quorate.spring.internal.transaction.AnnotationValidator;
import dev.quorate.spring.internal.transaction.GlobalTransactionAdvisor;
import dev.quorate.spring.internal.transaction.Initiator;
import dev.quorate.spring.internal.transaction.LocalWritesAdvisor;
import dev.quorate.spring.internal.transaction.ManagedClient;
import io.micrometer.observation.ObservationRegistry;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.springframework.aop.Advisor;
import org.springframework.aop.config.AopConfigUtils;
import org.springframework.aop.support.NameMatchMethodPointcutAdvisor;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.BeanDefinition;
import org.springframework.beans.factory.config.BeanFactoryPostProcessor;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.beans.factory.support.BeanDefinitionRegistryPostProcessor;
import org.springframework.beans.factory.support.SimpleInstantiationStrategy;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.boot.sql.init.dependency.DependsOnDatabaseInitialization;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.DependsOn;
import org.springframework.context.annotation.Lazy;
import org.springframework.context.annotation.Role;
import org.springframework.core.env.ConfigurableEnvironment;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.support.incrementer.MySQLMaxValueIncrementer;
import org.springframework.scheduling.annotation.AsyncConfigurer;
import org.springframework.util.function.SingletonSupplier;

/** Connects to the cluster, and enlists data sources, executors and actions. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "quorate.enabled", matchIfMissing = true)
@EnableConfigurationProperties(QuorateProperties.class)
public final class QuorateAutoConfiguration {
  @Bean
  @ConditionalOnMissingBean
  QuorateClient quorateClient(QuorateProperties properties, Environment environment) {
    String clientName =
        environment.getProperty(
            "spring.application.name",
            Objects.requireNonNullElse(properties.resourceName(), "spring"));
    ClientConfig config = properties.createClientConfig(clientName);
    return properties.startWithoutCoordinator()
        ? QuorateClient.connectOrDefer(config)
        : QuorateClient.connect(config);
  }

  @Bean
  static BeanPostProcessor quorateClientPostProcessor() {
    return ManagedClient.createPostProcessor();
  }

  /** Without a proxy creator, as with {@code spring.aop.auto=false}, no advice would apply. */
  @Bean
  static BeanDefinitionRegistryPostProcessor quorateProxyCreatorRegistrar() {
    return AopConfigUtils::registerAutoProxyCreatorIfNecessary;
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static GlobalTransactionAdvisor globalTransactionAdvisor(
      ObjectProvider<QuorateClient> client, ObjectProvider<Initiator> initiator) {
    return new GlobalTransactionAdvisor(client::getObject, initiator::getObject);
  }

  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static LocalWritesAdvisor quorateLocalWritesAdvisor() {
    return new LocalWritesAdvisor();
  }

  @Bean
  @Lazy(false)
  AutoCloseable quorateResourceDeclarations(QuorateProperties properties) {
    return new ResourceDeclarations(properties.sharedResources(), properties.hiddenResources())
        .registerForApplication();
  }

  @Bean
  @DependsOn("quorateResourceDeclarations")
  Initiator quorateInitiator(
      QuorateClient client,
      OutcomeCallbacks callbacks,
      Observations observations,
      QuorateProperties properties) {
    return new Initiator(
        client, callbacks, observations, properties.createListedHosts(), properties.timeout());
  }

  @Bean
  Observations quorateObservations(ObjectProvider<ObservationRegistry> registry) {
    return new Observations(registry);
  }

  @Bean
  ObservedClient quorateObservedClient(QuorateClient client, Observations observations) {
    return new ObservedClient(client, observations);
  }

  @Bean
  OutcomeCallbacks quorateOutcomeCallbacks(QuorateClient client, QuorateProperties properties) {
    return new OutcomeCallbacks(client, new CallbackPolicy(properties.bestEffortCallbacks()));
  }

  @Bean
  DurableEvents quorateDurableEvents(
      QuorateClient client,
      ConfigurableListableBeanFactory beanFactory,
      Observations observations) {
    return new DurableEvents(client, beanFactory, observations);
  }

  /** It is never lazy, because events of an earlier process may be stored. */
  @Bean
  @Lazy(false)
  @ConditionalOnBean(EventPublisher.class)
  EventOutbox quorateEventOutbox(DurableEvents events, EventPublisher publisher) {
    events.setPublisher(publisher);
    return events::publishOnCommit;
  }

  @Bean
  static GlobalEventListenerFactory quorateEventListenerFactory(
      ObjectProvider<OutcomeCallbacks> callbacks, ObjectProvider<DurableEvents> events) {
    return new GlobalEventListenerFactory(
        SingletonSupplier.of(callbacks::getObject), SingletonSupplier.of(events::getObject));
  }

  @Bean
  static TransactionManagerPostProcessor quorateTransactionManagerPostProcessor(
      ObjectProvider<QuorateProperties> properties, ObjectProvider<OutcomeCallbacks> callbacks) {
    return new TransactionManagerPostProcessor(properties::getObject, callbacks::getObject);
  }

  @Bean
  @ConditionalOnClass(name = "org.springframework.data.jpa.repository.JpaRepository")
  static BeanPostProcessor quorateRepositoryPostProcessor() {
    return new RepositoryPostProcessor();
  }

  @Bean
  static AnnotationValidator quorateAnnotationValidator(
      ObjectProvider<QuorateProperties> properties) {
    return new AnnotationValidator(properties::getObject);
  }

  @Bean
  @Lazy(false)
  AutoCloseable quorateHostListRegistration(QuorateProperties properties) {
    return properties.createListedHosts().registerForApplication();
  }

  /** It is lazy, so that only a service with an HTTP or gRPC client needs the properties. */
  @Bean
  @Lazy
  ParticipantHosts quorateParticipantHosts(QuorateProperties properties) {
    return properties.createParticipantHosts();
  }

  /**
   * In AspectJ mode, {@code @Async} has no interceptor, and an {@link AsyncConfigurer}'s executor
   * is seldom a bean.
   */
  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static Advisor quorateAsyncExecutorAdvisor() {
    return createAdvisor(
        AsyncConfigurer.class,
        "getAsyncExecutor",
        call -> {
          Method factoryMethod = SimpleInstantiationStrategy.getCurrentlyInvokedFactoryMethod();
          // The container must get the executor itself, to initialize it and to shut it down.
          boolean isBeanCreation =
              factoryMethod != null && factoryMethod.getName().equals(call.getMethod().getName());
          Object result = call.proceed();
          return result instanceof Executor executor
                  && !isBeanCreation
                  && call.getMethod().getReturnType() == Executor.class
              ? ExecutorPostProcessor.wrapExecutor(executor)
              : result;
        });
  }

  /** It keeps a block of ids in memory, so an undo of the allocation would issue them twice. */
  @Bean
  @Role(BeanDefinition.ROLE_INFRASTRUCTURE)
  static Advisor quorateIncrementerAdvisor() {
    return createAdvisor(
        MySQLMaxValueIncrementer.class,
        "next*Value",
        call -> ManagedDataSource.callUnwrapped(call::proceed));
  }

  @Bean
  static EarlyBeanProcessor quorateEarlyBeanProcessor(ConfigurableListableBeanFactory beanFactory) {
    return new EarlyBeanProcessor(beanFactory);
  }

  @Bean
  static DataSourcePostProcessor quorateDataSourcePostProcessor(
      ConfigurableListableBeanFactory beanFactory) {
    return new DataSourcePostProcessor(beanFactory);
  }

  @Bean
  @ConditionalOnClass(
      name = "org.springframework.cloud.context.properties.ConfigurationPropertiesRebinder")
  static BeanFactoryPostProcessor quorateRefreshExclusion(ConfigurableEnvironment environment) {
    return beanFactory -> RefreshExclusion.excludeDataSources(environment);
  }

  @Bean
  static ExecutorPostProcessor quorateExecutorPostProcessor(
      ConfigurableListableBeanFactory beanFactory) {
    return new ExecutorPostProcessor(beanFactory);
  }

  @Bean
  @ConditionalOnBean(BranchAction.class)
  @ConditionalOnMissingBean
  @DependsOnDatabaseInitialization
  TccStore quorateTccStore(ObjectProvider<DataSource> dataSources, QuorateProperties properties)
      throws SQLException {
    DataSource dataSource = dataSources.getIfUnique();
    if (dataSource == null || !dataSource.isWrapperFor(ManagedDataSource.class)) {
      throw new IllegalStateException(
          "Try-confirm-cancel actions need a TccStore bean, or a primary data source that has a"
              + " resource name");
    }
    return dataSource.unwrap(ManagedDataSource.class).openTccStore(properties.tcc().resourceName());
  }

  @Bean
  DeferredPhaseTwo quorateDeferredPhaseTwo() {
    return new DeferredPhaseTwo();
  }

  /** It is never lazy, because orders for this service may be pending. */
  @Bean
  @Lazy(false)
  @ConditionalOnBean(BranchAction.class)
  @ConditionalOnMissingBean
  TccParticipant quorateTccParticipant(
      ObservedClient client,
      DeferredPhaseTwo phaseTwo,
      TccStore store,
      List<BranchAction> actions,
      QuorateProperties properties) {
    return TccParticipant.start(
        phaseTwo.wrapClient(client.getProxy()),
        store,
        actions,
        properties.tcc().createOptions(),
        context -> LocalSuspension.suspendForMethod(context)::close);
  }

  private static Advisor createAdvisor(
      Class<?> beanType, String methodPattern, MethodInterceptor interceptor) {
    NameMatchMethodPointcutAdvisor advisor = new NameMatchMethodPointcutAdvisor(interceptor);
    advisor.setClassFilter(
        type -> beanType.isAssignableFrom(type) && !Modifier.isFinal(type.getModifiers()));
    advisor.setMappedName(methodPattern);
    return advisor;
  }
}
