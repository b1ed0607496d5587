import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;

/** An HTTP load balancer for one service. It never repeats a request. */
final class Balancer {
  private static final Set<String> CONNECTION_HEADERS =
      Set.of("connection", "content-length", "host", "http2-settings", "keep-alive",
          "transfer-encoding", "upgrade");

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Map<String, Integer> requestCountsByUrl = new HashMap<>();
  private final HttpServer server;
  private List<String> activeUrls = List.of();
  private int requestIndex;

  Balancer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1_024);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Returns once no other instance has an unanswered request. */
  synchronized void setInstances(List<String> urls) throws InterruptedException {
    activeUrls = List.copyOf(urls);
    while (!urls.containsAll(requestCountsByUrl.keySet())) {
      wait();
    }
  }

  private synchronized String startRequest() {
    String url = activeUrls.get(requestIndex++ % activeUrls.size());
    requestCountsByUrl.merge(url, 1, Integer::sum);
    return url;
  }

  private synchronized void finishRequest(String url) {
    requestCountsByUrl.compute(url, (_, count) -> count == 1 ? null : count - 1);
    notifyAll();
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    String url = startRequest();
    try (exchange) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(URI.create(url + exchange.getRequestURI()))
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange.getRequestHeaders().forEach((name, values) -> {
        if (isEndToEnd(name)) {
          values.forEach(value -> request.header(name, value));
        }
      });
      HttpResponse<byte[]> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      response.headers().map().forEach((name, values) -> {
        if (isEndToEnd(name)) {
          exchange.getResponseHeaders().put(name, values);
        }
      });
      byte[] body = response.body();
      exchange.sendResponseHeaders(response.statusCode(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      finishRequest(url);
    }
  }

  private static boolean isEndToEnd(String headerName) {
    return !CONNECTION_HEADERS.contains(headerName.toLowerCase(Locale.ROOT));
  }
}
