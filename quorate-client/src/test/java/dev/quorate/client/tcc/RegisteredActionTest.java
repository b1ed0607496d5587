package dev.quorate.client.tcc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.math.BigDecimal;
import java.sql.Time;
import java.sql.Timestamp;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** A request is stored only if a confirm would get the same values and types. */
class RegisteredActionTest {
  record Line(BigDecimal price, long quantity, Map<String, Object> attributes) {}

  record Order(List<Line> lines, Set<UUID> ids, Map<Long, TimeUnit> units) {}

  record Card(String number) {
    public String getNumber() {
      return "****";
    }
  }

  static final class Money {
    public String currency = "EUR";
    long cents;
  }

  private abstract static class Echo<T> implements ConfirmOnlyAction<T> {
    private T confirmedRequest;

    @Override
    public String getName() {
      return "echo";
    }

    @Override
    public void confirm(String idempotencyKey, T request) {
      confirmedRequest = request;
    }

    /** Returns what a confirm gets from a store that encodes {@code request} as UTF-8. */
    T copyValue(T request) throws Exception {
      RegisteredAction registered = new RegisteredAction(this);
      String json = new String(registered.encodeRequest(request).getBytes(UTF_8), UTF_8);
      registered.confirm(
          "key",
          new BranchRecord(
              1,
              1,
              0,
              1,
              getName(),
              json,
              BranchRecord.TryState.SUCCEEDED,
              null,
              BranchRecord.Progress.INITIAL));
      return confirmedRequest;
    }
  }

  private static final class Shipment implements ConfirmOnlyAction<Order> {
    @Override
    public String getName() {
      return "shipment";
    }

    @Override
    public void confirm(String idempotencyKey, Order request) {}
  }

  private final RegisteredAction action = new RegisteredAction(new Shipment());

  @Test
  void untypedMemberIsAcceptedIfJsonKeepsItsType() {
    for (Object value : List.of("text", 5, 1.5, true, List.of("a"), Map.of("a", 1))) {
      assertThat(action.encodeRequest(createOrder(value))).contains("12345678901234567.10");
    }
  }

  @Test
  void untypedMemberIsRefusedIfJsonChangesItsType() {
    for (Object value :
        List.of(
            new BigDecimal("12345678901234567.10"),
            5L,
            TimeUnit.DAYS,
            new UUID(1, 2),
            createOrder("text"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> action.encodeRequest(createOrder(value)))
          .withMessageContaining(value.getClass().getName() + " would become");
    }
  }

  @Test
  void valueThatJsonChangesIsRefused() {
    SortedSet<Integer> descending = new TreeSet<>(Comparator.reverseOrder());
    descending.add(1);
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    headers.put("Currency", "EUR");
    Money money = new Money();
    money.cents = 4_999;

    List<ThrowingCallable> copies =
        List.of(
            () -> new Echo<Money>() {}.copyValue(money),
            () -> new Echo<Time>() {}.copyValue(new Time(36_000_750)),
            () -> new Echo<Card>() {}.copyValue(new Card("4111")),
            () ->
                new Echo<Timestamp>() {}.copyValue(Timestamp.valueOf("2027-01-08 10:00:00.123456")),
            () -> new Echo<SortedSet<Integer>>() {}.copyValue(descending),
            () -> new Echo<Map<String, String>>() {}.copyValue(headers),
            () ->
                new Echo<Map<String, String>>() {}.copyValue(Collections.unmodifiableMap(headers)),
            () -> new Echo<HashSet<Integer>>() {}.copyValue(new LinkedHashSet<>(List.of(2, 1))),
            () -> action.encodeRequest(createOrder(Set.of("a"))),
            () -> action.encodeRequest(createOrder(new TreeMap<>(Map.of("a", 1)))));

    assertThat(copies)
        .allSatisfy(
            copy ->
                assertThatIllegalArgumentException()
                    .isThrownBy(copy)
                    .withMessageContaining("cannot be read back"));
  }

  @Test
  void confirmGetsTheSameTextAndIterationOrder() throws Exception {
    String text = "\ud83c\udf81 \\\ud83c";
    Set<Integer> sparse = new HashSet<>(1_024);
    sparse.addAll(List.of(17, 2));

    assertThat(new Echo<String>() {}.copyValue(text)).isEqualTo(text);
    assertThat(new Echo<Set<Integer>>() {}.copyValue(new LinkedHashSet<>(List.of(3, 1, 2))))
        .containsExactly(3, 1, 2);
    assertThat(new Echo<HashSet<Integer>>() {}.copyValue((HashSet<Integer>) sparse))
        .isEqualTo(sparse);
    assertThat(
            new Echo<Map<String, byte[]>>() {}.copyValue(new TreeMap<>(Map.of("a", new byte[] {1})))
                .get("a"))
        .containsExactly(1);
  }

  private static Order createOrder(Object attribute) {
    return new Order(
        List.of(new Line(new BigDecimal("12345678901234567.10"), 2, Map.of("key", attribute))),
        Set.of(new UUID(1, 2), new UUID(3, 4)),
        Map.of(7L, TimeUnit.DAYS));
  }
}
