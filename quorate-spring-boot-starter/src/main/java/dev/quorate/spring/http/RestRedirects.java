package dev.quorate.spring.http;

import static dev.quorate.spring.http.TransportMembers.getField;
import static dev.quorate.spring.http.TransportMembers.getNullableField;
import static dev.quorate.spring.http.TransportMembers.invokeMethod;
import static dev.quorate.spring.http.TransportMembers.setField;

import dev.quorate.spring.internal.remote.RemoteCall;
import java.lang.reflect.Field;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.util.function.UnaryOperator;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestExecution;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.support.HttpRequestWrapper;
import org.springframework.util.ReflectionUtils;

/**
 * Turns off redirects for one request of a RestClient or a RestTemplate. A transport follows them
 * below the interceptors, and would repeat the transaction header to any host.
 */
final class RestRedirects {
  private static final String PACKAGE = "org.springframework.http.client.";

  private RestRedirects() {}

  /** Changes only {@code execution}, which belongs to {@code call}, and nothing that it shares. */
  static void configureExecution(ClientHttpRequestExecution execution, RemoteCall call) {
    if (execution instanceof UploadRequest.Execution upload) {
      disableRedirects(upload.getTransportRequest(), call);
      return;
    }
    switch (execution.getClass().getName()) {
      // Spring 6 reads the factory from the request, and Spring 7 has already copied it.
      case PACKAGE + "InterceptingClientHttpRequest$InterceptingRequestExecution" ->
          replaceFactory(getField(execution, "this$0"), call);
      case PACKAGE + "InterceptingClientHttpRequest$EndOfChainRequestExecution" ->
          replaceFactory(execution, call);
      default -> {
        // Each link of Spring 7's interceptor chain is a lambda that has captured the next one.
        Field next =
            ReflectionUtils.findField(execution.getClass(), null, ClientHttpRequestExecution.class);
        if (next == null) {
          call.requireDeclaredTransport(execution.getClass());
        } else {
          configureExecution(
              (ClientHttpRequestExecution) getField(execution, next.getName()), call);
        }
      }
    }
  }

  /** {@code request} has not been executed. */
  private static void disableRedirects(HttpRequest request, RemoteCall call) {
    if (request instanceof UploadRequest upload) {
      upload.replaceTransport(factory -> wrapFactory(factory, call));
    }
    if (request instanceof HttpRequestWrapper wrapper) {
      disableRedirects(wrapper.getRequest(), call);
      return;
    }
    switch (request.getClass().getName()) {
      case PACKAGE + "InterceptingClientHttpRequest" -> replaceFactory(request, call);
      case PACKAGE + "BufferingClientHttpRequestWrapper" ->
          disableRedirects((HttpRequest) getField(request, "request"), call);
      case PACKAGE + "SimpleClientHttpRequest" ->
          ((HttpURLConnection) getField(request, "connection")).setInstanceFollowRedirects(false);
      case PACKAGE + "JdkClientHttpRequest" ->
          replaceField(
              request,
              "httpClient",
              client -> JdkRedirects.getNonRedirectingClient((HttpClient) client));
      case PACKAGE + "ReactorClientHttpRequest" ->
          replaceField(
              request, "httpClient", client -> invokeMethod(client, "followRedirect", false));
      case PACKAGE + "JettyClientHttpRequest" ->
          invokeMethod(getField(request, "request"), "followRedirects", false);
      case PACKAGE + "OkHttp3ClientHttpRequest" ->
          replaceField(request, "client", RestRedirects::copyOkHttpClient);
      case PACKAGE + "HttpComponentsClientHttpRequest" -> configureApacheRequest(request);
      default -> call.requireDeclaredTransport(request.getClass());
    }
  }

  private static void replaceFactory(Object owner, RemoteCall call) {
    replaceField(
        owner, "requestFactory", factory -> wrapFactory((ClientHttpRequestFactory) factory, call));
  }

  private static ClientHttpRequestFactory wrapFactory(
      ClientHttpRequestFactory factory, RemoteCall call) {
    return (uri, method) -> {
      ClientHttpRequest request = factory.createRequest(uri, method);
      disableRedirects(request, call);
      return request;
    };
  }

  /** The copy shares the connections and threads of {@code client}. */
  private static Object copyOkHttpClient(Object client) {
    Object builder = invokeMethod(client, "newBuilder");
    return invokeMethod(invokeMethod(builder, "followRedirects", false), "build");
  }

  private static void configureApacheRequest(HttpRequest request) {
    Object apacheRequest = getField(request, "httpRequest");
    Object config =
        ApacheRedirects.createConfig(
            getNullableField(apacheRequest, "requestConfig"),
            getField(request, "httpContext"),
            ApacheRedirects.findClientConfig(getField(request, "httpClient")));
    invokeMethod(apacheRequest, "setConfig", config);
  }

  private static void replaceField(Object target, String fieldName, UnaryOperator<Object> mapper) {
    setField(target, fieldName, mapper.apply(getField(target, fieldName)));
  }
}
