package dev.quorate.client.tcc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoBatch.UndoMode;
import dev.quorate.client.tcc.BranchRecord.Progress;
import dev.quorate.client.tcc.BranchRecord.TryState;
import dev.quorate.protocol.ResourceName;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The callbacks of one action, and repeated cancels, delay no others. */
class ActionIsolationTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** A worker that a hung callback holds is free again only after its lease of 30 s. */
  private static final Duration BELOW_LEASE = Duration.ofSeconds(10);

  private final Map<Long, BranchRecord> records = new ConcurrentSkipListMap<>();
  private final CountDownLatch providerResponse = new CountDownLatch(1);
  private final CountingAction slowAction = new CountingAction("slow", providerResponse);
  private final CountingAction healthyAction = new CountingAction("healthy", new CountDownLatch(0));
  private final AtomicLong clockMs = new AtomicLong(1);
  private final Set<Long> searchTimesMs = ConcurrentHashMap.newKeySet();
  private final TccStore store =
      (TccStore)
          Proxy.newProxyInstance(
              TccStore.class.getClassLoader(),
              new Class<?>[] {TccStore.class},
              (proxy, method, arguments) -> answerStoreCall(method.getName(), arguments));

  private static final class CountingAction implements TccAction<String, String> {
    private final String name;
    private final CountDownLatch response;
    private final AtomicInteger cancelCount = new AtomicInteger();

    CountingAction(String name, CountDownLatch response) {
      this.name = name;
      this.response = response;
    }

    @Override
    public String getName() {
      return name;
    }

    @Override
    public String executeTry(String idempotencyKey, String request) {
      return request;
    }

    @Override
    public void confirm(String idempotencyKey, String request, String result) {}

    @Override
    public void cancel(String idempotencyKey, String request, @Nullable String result)
        throws InterruptedException {
      response.await();
      cancelCount.incrementAndGet();
    }
  }

  @Test
  void hungCallbacksOfOneActionDoNotDelayAnotherAndNeedNoSecondDelivery() {
    int slowCount = 3 * TccOptions.DEFAULTS.workerCount();
    try (PhaseTwoWorkers workers = startWorkers(TccOptions.DEFAULTS)) {
      deliverUndos(workers, "slow", LongStream.rangeClosed(1, slowCount));

      deliverUndos(workers, "healthy", LongStream.of(1_000));

      try {
        await().atMost(BELOW_LEASE).until(() -> healthyAction.cancelCount.get() == 1);
      } finally {
        providerResponse.countDown();
      }
      await().atMost(TIMEOUT).until(() -> slowAction.cancelCount.get() == slowCount);
    }
  }

  @Test
  void oneSearchRepeatsSeveralPagesOfDueCancels() {
    int dueCount = 1_000;
    for (long id = 1; id <= dueCount; id++) {
      // The next repetition of each is days away.
      addRecord(id, "healthy", TryState.FAILED, new Progress(true, 0, 25, 0));
    }
    TccOptions options =
        new TccOptions(8, TccOptions.DEFAULTS.callbackLease(), Duration.ofMillis(10));

    try (PhaseTwoWorkers ignored = startWorkers(options)) {
      await().atMost(TIMEOUT).until(() -> healthyAction.cancelCount.get() == dueCount);
    }

    assertThat(searchTimesMs).as("the times of the searches with a full page").hasSizeLessThan(3);
  }

  @Test
  void dueCancelsOfAHungActionDoNotHideThoseOfAnother() {
    int dueCount = 1_000;
    for (long id = 1; id <= dueCount; id++) {
      addRecord(
          id, id < dueCount ? "slow" : "healthy", TryState.FAILED, new Progress(true, 0, 25, 0));
    }
    TccOptions options =
        new TccOptions(8, TccOptions.DEFAULTS.callbackLease(), Duration.ofMillis(10));

    try (PhaseTwoWorkers ignored = startWorkers(options)) {
      try {
        await().atMost(BELOW_LEASE).until(() -> healthyAction.cancelCount.get() == 1);
      } finally {
        providerResponse.countDown();
      }
      await().atMost(TIMEOUT).until(() -> slowAction.cancelCount.get() == dueCount - 1);
    }
  }

  private PhaseTwoWorkers startWorkers(TccOptions options) {
    ActionRegistry actions = new ActionRegistry(List.of(slowAction, healthyAction));
    return new PhaseTwoWorkers(store, new BranchFinisher(store, actions, options), options);
  }

  private void deliverUndos(PhaseTwoWorkers workers, String actionName, LongStream ids) {
    List<Undo> undos = ids.mapToObj(id -> new Undo(id, List.of(), 1, UndoMode.VERIFY)).toList();
    for (Undo undo : undos) {
      addRecord(undo.transactionId(), actionName, TryState.SUCCEEDED, Progress.INITIAL);
    }
    workers
        .applyBatch(new PhaseTwoBatch(1, List.of(), List.of(), undos, List.of()))
        .toCompletableFuture()
        .join();
  }

  private void addRecord(long id, String actionName, TryState state, Progress progress) {
    records.put(id, new BranchRecord(id, 1, 0, 0, actionName, "\"\"", state, null, progress));
  }

  private List<BranchRecord> listDueRecords(long nowMs, int limit, List<?> busyActionNames) {
    List<BranchRecord> page =
        records.values().stream()
            .filter(record -> record.progress().repeatTimeMs() <= nowMs)
            .filter(record -> record.progress().leaseExpiryMs() <= nowMs)
            .filter(record -> !busyActionNames.contains(record.actionName()))
            .limit(limit)
            .toList();
    if (page.size() == limit) {
      searchTimesMs.add(nowMs);
    }
    return page;
  }

  private synchronized boolean replaceRecord(BranchRecord record) {
    BranchRecord stored = records.get(record.transactionId());
    return stored != null
        && stored.version() == record.version() - 1
        && records.replace(record.transactionId(), stored, record);
  }

  private @Nullable Object answerStoreCall(String methodName, Object[] arguments) {
    return switch (methodName) {
      case "getResourceName" -> new ResourceName("payments");
      case "raiseTerm" -> arguments[0];
      case "readRecords" -> Stream.ofNullable(records.get((Long) arguments[0])).toList();
      case "readDueRecords" ->
          listDueRecords((Long) arguments[0], (Integer) arguments[1], (List<?>) arguments[2]);
      case "replaceRecord" -> replaceRecord((BranchRecord) arguments[0]);
      case "readTimeMs" -> clockMs.incrementAndGet();
      default -> null;
    };
  }
}
