package dev.quorate.checkout;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.impl.classic.BasicHttpClientResponseHandler;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.io.entity.EntityUtils;
import org.apache.hc.core5.http.io.entity.StringEntity;

/** Sends checkouts at Poisson arrivals, and retains their responses for the {@link Audit}. */
final class Load implements AutoCloseable {
  static final int MAX_OPEN_COUNT = 4_096;

  private static final int MAX_FAILURE_LENGTH = 300;
  private static final int MAX_LISTED_CAUSE_COUNT = 8;

  /** Ids, amounts and times, which differ between failures with one cause. */
  private static final Pattern VARIABLE_WORD = Pattern.compile("\\b(?!\\d{3} )\\w*\\d\\w*");

  /**
   * An interval of load.
   *
   * @param maxOpenCount an arrival is refused while this many checkouts are open
   * @param declinedShare the share of the checkouts that the wallet declines
   * @param pageReadCount the number of product pages that each shopper reads before the checkout
   */
  record Step(
      double durationS,
      double offeredPerS,
      int maxOpenCount,
      double declinedShare,
      int pageReadCount) {}

  /**
   * The committed checkouts of a step.
   *
   * @param committedPerS the rate of their responses after its first quarter, in which the
   *     checkouts open
   * @param latenciesUs those of all, from their scheduled arrivals
   */
  record Result(double committedPerS, Histogram latenciesUs) {
    double getLatencyMs(double percentile) {
      return (double) latenciesUs.getValueAtPercentile(percentile) / 1e3;
    }
  }

  private final URI url;
  private final String productUrlPrefix;
  private final RandomGenerator arrivalRandom;
  private final Carts carts;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CloseableHttpClient http =
      HttpClients.createMinimal(
          PoolingHttpClientConnectionManagerBuilder.create()
              .setMaxConnPerRoute(MAX_OPEN_COUNT)
              .setMaxConnTotal(MAX_OPEN_COUNT)
              .build());
  private final Set<String> confirmedOrderIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger rolledBackCount = new AtomicInteger();
  private final AtomicInteger unknownCount = new AtomicInteger();
  private final Map<String, Integer> failureCounts = new ConcurrentHashMap<>();

  Load(Deployment deployment, Scenario scenario, long seed) {
    url = URI.create(deployment.getCheckoutUrl());
    productUrlPrefix = deployment.getProductUrlPrefix();
    SplittableRandom random = new SplittableRandom(seed);
    arrivalRandom = random;
    carts = new Carts(scenario, random.split());
  }

  /** Returns once every checkout of {@code step} has a response. */
  Result runStep(Step step) {
    Histogram latenciesUs = new ConcurrentHistogram(3);
    AtomicInteger steadyCount = new AtomicInteger();
    Semaphore permits = new Semaphore(step.maxOpenCount());
    long startNs = System.nanoTime();
    long endNs = startNs + (long) (step.durationS() * 1e9);
    long steadyNs = startNs + (endNs - startNs) / 4;
    for (long nextNs = startNs;
        nextNs < endNs;
        nextNs += (long) (arrivalRandom.nextExponential() * 1e9 / step.offeredPerS())) {
      long arrivalNs = nextNs;
      while (System.nanoTime() < arrivalNs) {
        LockSupport.parkNanos(arrivalNs - System.nanoTime());
      }
      if (!permits.tryAcquire()) {
        continue;
      }
      String cart = carts.drawCart(step.declinedShare());
      List<String> viewedSkus =
          Stream.generate(carts::drawViewedSku).limit(step.pageReadCount()).toList();
      executor.execute(
          () -> {
            if (viewedSkus.stream().allMatch(this::readProductPage) && sendCheckout(cart)) {
              long nowNs = System.nanoTime();
              latenciesUs.recordValue((nowNs - arrivalNs) / 1_000);
              steadyCount.addAndGet(nowNs >= steadyNs && nowNs < endNs ? 1 : 0);
            }
            permits.release();
          });
    }
    permits.acquireUninterruptibly(step.maxOpenCount());
    return new Result(steadyCount.get() * 1e9 / (double) (endNs - steadyNs), latenciesUs);
  }

  Set<String> getConfirmedOrderIds() {
    return confirmedOrderIds;
  }

  /** Returns the number of checkouts whose response states no outcome. */
  int getUnknownCount() {
    return unknownCount.get();
  }

  /**
   * Returns the numbers of the outcomes, and a line for each of the commonest causes of failure.
   */
  String describeResponses() {
    StringBuilder text =
        new StringBuilder(
            "%d committed, %s rolled back, %s unknown"
                .formatted(confirmedOrderIds.size(), rolledBackCount, unknownCount));
    failureCounts.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(MAX_LISTED_CAUSE_COUNT)
        .forEach(cause -> text.append("%n%8d %s".formatted(cause.getValue(), cause.getKey())));
    return text.toString();
  }

  @Override
  public void close() throws IOException {
    executor.shutdownNow();
    http.close();
  }

  /** Returns whether the response has a quantity. */
  private boolean readProductPage(String sku) {
    try {
      Long.parseLong(
          http.execute(new HttpGet(productUrlPrefix + sku), new BasicHttpClientResponseHandler()));
      return true;
    } catch (IOException | NumberFormatException e) {
      recordFailure("page read: " + e);
      return false;
    }
  }

  /** Returns whether the checkout committed. */
  private boolean sendCheckout(String cart) {
    HttpPost request = new HttpPost(url);
    request.setEntity(new StringEntity(cart, ContentType.APPLICATION_JSON));
    try {
      return http.execute(
          request,
          response -> {
            String body = EntityUtils.toString(response.getEntity(), MAX_FAILURE_LENGTH);
            if (response.getCode() == HttpStatus.SC_OK) {
              return confirmedOrderIds.add(body);
            }
            boolean hasNoEffect = response.getCode() == HttpStatus.SC_CONFLICT || response.getCode() == HttpStatus.SC_SERVICE_UNAVAILABLE;
(hasNoEffect ? rolledBackCount : unknownCount)
                .incrementAndGet();
            recordFailure(response.getCode() + " " + body);
            return false;
          });
    } catch (IOException | RuntimeException e) {
      unknownCount.incrementAndGet();
      recordFailure(e.toString());
      return false;
    }
  }

  private void recordFailure(String description) {
    failureCounts.merge(VARIABLE_WORD.matcher(description).replaceAll("#"), 1, Integer::sum);
  }
}
