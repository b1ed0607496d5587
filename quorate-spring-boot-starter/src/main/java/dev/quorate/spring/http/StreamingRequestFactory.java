package dev.quorate.spring.http;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.http.HttpMethod;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.ClientHttpRequestInterceptor;
import org.springframework.http.client.InterceptingClientHttpRequestFactory;
import org.springframework.util.ClassUtils;
import org.springframework.web.client.ResourceAccessException;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;

/**
 * Spring buffers the request body for any interceptor. If the client has only the starter's, this
 * factory omits them outside a transaction, and creates an {@link UploadRequest} inside one. No
 * public method replaces a client's intercepting factory, so a client without the expected fields
 * keeps it.
 */
final class StreamingRequestFactory extends InterceptingClientHttpRequestFactory {
  private static final String CACHE_FIELD = "interceptingRequestFactory";

  /** Spring 7 has it. */
  private static final String PREDICATE_FIELD = "bufferingPredicate";

  private final Object client;
  private final List<ClientHttpRequestInterceptor> interceptors;

  private StreamingRequestFactory(
      Object client,
      ClientHttpRequestFactory target,
      List<ClientHttpRequestInterceptor> interceptors) {
    super(target, interceptors);
    this.client = client;
    this.interceptors = interceptors;
  }

  static void installInClient(RestClient client) {
    installFactory(client, "clientRequestFactory");
  }

  static void installInTemplate(RestTemplate template) {
    // Spring's factory gets the result of this method, which may differ from the field.
    if (ClassUtils.getMethod(template.getClass(), "getInterceptors")
        .getDeclaringClass()
        .isAssignableFrom(RestTemplate.class)) {
      installFactory(template, "requestFactory");
    }
  }

  @Override
  protected ClientHttpRequest createRequest(
      URI uri, HttpMethod method, ClientHttpRequestFactory target) {
    try {
      if (client instanceof RestTemplate template && hasBufferingPredicate(template)) {
        template.setRequestFactory(target); // Restores Spring's factory, which applies it.
        return template.getRequestFactory().createRequest(uri, method);
      }
      if (!interceptors.stream().allMatch(TransactionRequestInterceptor::isOwnInterceptor)) {
        return super.createRequest(uri, method, target);
      }
      if (TransactionContext.getCurrent() != null) {
        return new UploadRequest(super.createRequest(uri, method, target), target, interceptors);
      }
      for (ClientHttpRequestInterceptor interceptor : interceptors) {
        if (interceptor instanceof TransactionRequestInterceptor ownInterceptor) {
          ownInterceptor.checkCallWithoutTransaction(uri);
          return ForwardedHeaders.wrapRequest(
              ownInterceptor.createHeaderPolicy(uri), target.createRequest(uri, method));
        }
      }
      return target.createRequest(uri, method);
    } catch (IOException failure) {
      throw new ResourceAccessException("Could not create a " + method + " request", failure);
    }
  }

  @SuppressWarnings("unchecked")
  private static void installFactory(Object client, String targetField) {
    DirectFieldAccessor fields = new DirectFieldAccessor(client);
    if (Stream.of(CACHE_FIELD, targetField, "interceptors").allMatch(fields::isReadableProperty)
        && !hasBufferingPredicate(client)) {
      fields.setPropertyValue(
          CACHE_FIELD,
          new StreamingRequestFactory(
              client,
              (ClientHttpRequestFactory) requireNonNull(fields.getPropertyValue(targetField)),
              (List<ClientHttpRequestInterceptor>)
                  requireNonNull(fields.getPropertyValue("interceptors"))));
    }
  }

  private static boolean hasBufferingPredicate(Object client) {
    DirectFieldAccessor fields = new DirectFieldAccessor(client);
    return fields.isReadableProperty(PREDICATE_FIELD)
        && fields.getPropertyValue(PREDICATE_FIELD) != null;
  }
}
