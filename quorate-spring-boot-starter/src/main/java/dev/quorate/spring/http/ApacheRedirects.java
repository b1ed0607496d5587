package dev.quorate.spring.http;

import static dev.quorate.spring.http.TransportMembers.findOptionalField;
import static dev.quorate.spring.http.TransportMembers.invokeMethod;

import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/** Apache's client uses one whole {@code RequestConfig}, so a request needs a modified copy. */
final class ApacheRedirects {
  private static final String CONFIG_CLASS = "org.apache.hc.client5.http.config.RequestConfig";
  private static final String CONFIG_ATTRIBUTE = "http.request-config";

  /** By the class of a request's context, whose loader has it. */
  private static final ClassValue<Class<?>> CONFIG_CLASSES =
      new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> contextClass) {
          return ClassUtils.resolveClassName(CONFIG_CLASS, contextClass.getClassLoader());
        }
      };

  private ApacheRedirects() {}

  /**
   * Returns the configuration that applies to a request, without redirects. That is the first of
   * {@code requestConfig}, the one in {@code context}, and {@code clientConfig}.
   */
  static Object createConfig(
      @Nullable Object requestConfig, Object context, @Nullable Object clientConfig) {
    Class<?> configClass = CONFIG_CLASSES.get(context.getClass());
    Object config = requestConfig != null ? requestConfig : findContextConfig(context, configClass);
    if (config == null) {
      config = clientConfig;
    }
    Object builder =
        config == null
            ? invokeMethod(configClass, "custom")
            : invokeMethod(configClass, "copy", config);
    return invokeMethod(invokeMethod(builder, "setRedirectsEnabled", false), "build");
  }

  /** Returns null for a minimal client, which has no default configuration. */
  static @Nullable Object findClientConfig(Object client) {
    return findOptionalField(client, "defaultConfig");
  }

  /** Version 5.4 moved it from an attribute to a field. */
  private static @Nullable Object findContextConfig(Object context, Class<?> configClass) {
    Object config = findOptionalField(context, "requestConfig");
    if (config == null) {
      config = invokeMethod(context, "getAttribute", CONFIG_ATTRIBUTE);
    }
    return configClass.isInstance(config) ? config : null;
  }
}
