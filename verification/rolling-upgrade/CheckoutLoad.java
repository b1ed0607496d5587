import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** Open-loop Poisson arrivals of checkouts. A failed one is not repeated. */
final class CheckoutLoad {
  static final int PRODUCT_COUNT = 20_000;
  static final int CUSTOMER_COUNT = 20_000;

  /** {@code step} was running at the arrival. A {@code status} of 0 means that no response came. */
  record Result(String step, long arrivalNanos, long endNanos, int status, String body) {
    boolean isCommitted() {
      return status == 200;
    }
  }

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Queue<Result> results = new ConcurrentLinkedQueue<>();
  private final URI uri;
  private final Thread generator = new Thread(this::generateArrivals);
  private volatile String step;
  private volatile double ratePerS;

  CheckoutLoad(String url, String step, double ratePerS) {
    uri = URI.create(url + "/orders");
    setStep(step, ratePerS);
    generator.start();
  }

  void setStep(String newStep, double newRatePerS) {
    step = newStep;
    ratePerS = newRatePerS;
  }

  /** Returns once every checkout has ended. */
  List<Result> stopLoad() throws InterruptedException {
    ratePerS = 0;
    generator.join();
    return List.copyOf(results);
  }

  private void generateArrivals() {
    SplittableRandom random = new SplittableRandom(1);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      long nextNanos = System.nanoTime();
      for (double rate; (rate = ratePerS) > 0; ) {
        nextNanos += (long) (1e9 * random.nextExponential() / rate);
        LockSupport.parkNanos(nextNanos - System.nanoTime());
        // The busiest product gets 140 times its even share.
        int product = (int) (PRODUCT_COUNT * Math.pow(random.nextDouble(), 2));
        String cart =
            "{\"customerId\": %d, \"items\": [{\"sku\": \"product-%d\", \"quantity\": 1}]}"
                .formatted(2 + random.nextInt(CUSTOMER_COUNT), product);
        long arrivalNanos = nextNanos;
        String arrivalStep = step;
        threads.execute(() -> results.add(sendCheckout(arrivalStep, arrivalNanos, cart)));
      }
    }
  }

  private Result sendCheckout(String arrivalStep, long arrivalNanos, String cart) {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .timeout(Duration.ofSeconds(30))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(cart))
            .build();
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return new Result(
          arrivalStep, arrivalNanos, System.nanoTime(), response.statusCode(), response.body());
    } catch (IOException | InterruptedException e) {
      return new Result(arrivalStep, arrivalNanos, System.nanoTime(), 0, e.toString());
    }
  }
}
