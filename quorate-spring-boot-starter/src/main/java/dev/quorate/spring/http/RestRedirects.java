package dev.quorate.spring.http;

import static dev.quorate.spring.http.TransportMembers.getField;
import static dev.quorate.spring.http.TransportMembers.getNullableField;
import static dev.quorate.spring.http.TransportMembers.invokeMethod;
import static dev.quorate.spring.http.TransportMembers.setField;

import dev.quorate.spring.internal.remote.RemoteCall;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.util.function.UnaryOperator;
import org.springframework.http.HttpRequest;
import org.springframework.http.client.ClientHttpRequest;
import org.springframework.http.client.ClientHttpRequestFactory;
import org.springframework.http.client.support.HttpRequestWrapper;

/**
 * Turns off redirects for one request of a RestClient or a RestTemplate. A transport follows them
 * below the interceptors, and would repeat the transaction header to any host.
 */
final class RestRedirects {
  private static final String PACKAGE = "org.springframework.http.client.";

  private RestRedirects() {}

  /** Changes only {@code request}, which belongs to {@code call}, and nothing that it shares. */
  static void disableRedirects(HttpRequest request, RemoteCall call) {
    if (request instanceof HttpRequestWrapper wrapper) {
      disableRedirects(wrapper.getRequest(), call);
      return;
    }
    switch (request.getClass().getName()) {
      case PACKAGE + "InterceptingClientHttpRequest" ->
          replaceField(
              request,
              "requestFactory",
              factory -> wrapFactory((ClientHttpRequestFactory) factory, call));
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
