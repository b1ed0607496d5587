package dev.quorate.junit;

import dev.quorate.client.QuorateClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.factory.support.BeanDefinitionRegistry;
import org.springframework.beans.factory.support.RootBeanDefinition;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.test.context.ContextConfigurationAttributes;
import org.springframework.test.context.ContextCustomizer;
import org.springframework.test.context.ContextCustomizerFactory;
import org.springframework.test.context.MergedContextConfiguration;

/** Connects the application of a Spring test to the cluster of its {@link QuorateTest}. */
final class ClusterContextCustomizerFactory implements ContextCustomizerFactory {
  @Override
  public @Nullable ContextCustomizer createContextCustomizer(
      Class<?> testClass, List<ContextConfigurationAttributes> attributes) {
    LocalCluster cluster = QuorateExtension.findCluster(testClass);
    return cluster == null ? null : new Customizer(cluster);
  }

  /** Its equality lets Spring share a context among the classes of one cluster. */
  private record Customizer(LocalCluster cluster) implements ContextCustomizer {
    @Override
    public void customizeContext(
        ConfigurableApplicationContext context, MergedContextConfiguration configuration) {
      ((BeanDefinitionRegistry) context.getBeanFactory())
          .registerBeanDefinition("quorateClient", createDefinition());
    }

    private RootBeanDefinition createDefinition() {
      RootBeanDefinition definition =
          new RootBeanDefinition(QuorateClient.class, cluster::connectClient);
      definition.setDestroyMethodName("close");
      return definition;
    }
  }
}
