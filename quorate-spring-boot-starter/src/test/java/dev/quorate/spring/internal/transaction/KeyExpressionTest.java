package dev.quorate.spring.internal.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.util.ClassUtils;
import org.springframework.web.bind.annotation.RequestHeader;

/** A key is built only from values with a stable text. */
class KeyExpressionTest {
  public static final class OpaqueId {}

  public static final class PrintableId {
    @Override
    public String toString() {
      return "7";
    }
  }

  public record OrderId(Object value) {}

  public record Order(OpaqueId id) {}

  public record Purchase(String id, String coupon) {}

  public record Checkout(String customer, Object requestId) {}

  public record Payment(String customer, String attempt) {}

  public record Cart(String id, String couponId, String phoneNumber, String discountKey) {}

  public interface Handler {
    void placeOrder(Object value, @RequestHeader String header, Order order);
  }

  public interface CheckoutHandler {
    void placeOrder(Checkout checkout, String requestId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'checkout/' + #p0",
        "true ? 'checkout/' + #p0 : 'gift'",
        "null ?: 'checkout/' + #p0",
        "('CHECKOUT/' + #p0).toLowerCase()",
        "'checkout/%s'.formatted(#p0)",
        "T(String).format(T(java.util.Locale).ROOT, 'checkout/%s', #p0)",
        "'checkout/'.concat(T(java.util.Objects).toString(#p0))",
        "'checkout/' + #p0?.toString()"
      })
  void everyFormChecksItsOperand(String source) {
    assertThat(evaluateKey(source, 7)).isEqualTo("checkout/7");
    assertThat(evaluateKey(source, Optional.of("7"))).isEqualTo("checkout/7");
    assertThat(evaluateKey(source, null)).isNull();
    assertThat(evaluateKey(source, Optional.empty())).isNull();
    assertThat(evaluateKey(source, new OrderId(null))).isNull();
    for (Object value : List.of(new OpaqueId(), new OrderId(new OpaqueId()), Set.of(1, 2))) {
      assertThatThrownBy(() -> evaluateKey(source, value)).hasMessageContaining("not a string");
    }
  }

  @Test
  void stableValuesKeepTheirText() {
    assertThat(evaluateKey("'a/' + #p0", new OrderId(7))).isEqualTo("a/OrderId[value=7]");
    assertThat(evaluateKey("'a/' + #p0", TimeUnit.DAYS)).isEqualTo("a/DAYS");
    assertThat(evaluateKey("'a/' + #p0", LocalDate.of(2020, 1, 2))).isEqualTo("a/2020-01-02");
    assertThat(evaluateKey("'a/' + (#p0 + 1)", 1)).isEqualTo("a/2");
    assertThat(evaluateKey("'a/' + (#p0 ?: 'none')", null)).isEqualTo("a/none");
    assertThat(evaluateKey("'a/' + #p0", "")).isEqualTo("a/");
    assertThat(evaluateKey("'a/' + #p0.toString()", new PrintableId())).isEqualTo("a/7");
    assertThatThrownBy(() -> evaluateKey("'a/' + #p0", new PrintableId()))
        .hasMessageContaining("call toString()");
  }

  @Test
  void nullComponentKeepsTheKey() {
    Purchase purchase = new Purchase("7", null);

    assertThat(evaluateKey("'a/' + #p0", purchase)).isEqualTo("a/Purchase[id=7, coupon=null]");
    assertThat(evaluateKey("#p0.toString()", purchase)).isEqualTo("Purchase[id=7, coupon=null]");
    assertThat(evaluateKey("'a/' + {#p0.id, #p0.coupon}", purchase)).startsWith("a/");
    assertThat(evaluateKey("'a/%s/%s'.formatted(#p0.id, #p0.coupon)", purchase))
        .isEqualTo("a/7/null");
    assertThat(evaluateKey("#p0.id + T(java.util.Objects).toString(#p0.coupon, '/none')", purchase))
        .isEqualTo("7/none");
    assertThat(evaluateKey("T(java.util.Objects).toString(#p0, 'none')", null)).isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a/' + #p0",
        "#p0.toString()",
        "{1, #p0}.toString()",
        "'a/%s/%s'.formatted(#p0.customer, #p0.requestId)",
        "'a/%s/%s'.formatted(#p0.customer(), #p0.requestId())"
      })
  void absentIdBesideAnotherValueIsRefused(String source) {
    assertThat(evaluateKey(source, new Checkout("ann", 7))).contains("ann", "7");
    for (Object id : Arrays.asList(null, Optional.empty(), new OrderId(null))) {
      assertThatThrownBy(() -> evaluateKey(source, new Checkout("ann", id)))
          .hasMessageContainingAll("requestId", "has no value");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#p0['Idempotency-Key']",
        "#p0.get('Idempotency-Key')",
        "#p0.get('Idempotency-Key')?.trim()?.toLowerCase()"
      })
  void absentIdOfLookupIsRefusedInFormat(String operand) {
    String source = "'a/%s/%s/%s'.formatted(#p0['customer'], #p0['coupon'], " + operand + ")";

    assertThat(evaluateKey(source, Map.of("customer", "ann", "Idempotency-Key", "7")))
        .isEqualTo("a/ann/null/7");
    assertThatThrownBy(() -> evaluateKey(source, Map.of("customer", "ann")))
        .hasMessageContainingAll("Idempotency-Key", "has no value");
  }

  @ParameterizedTest
  @ValueSource(strings = {"#p0.requestId?.toString()", "#requestId?.trim()", "#p1?.toString()"})
  void absentIdWithConversionIsRefusedInFormat(String operand) {
    KeyExpression expression =
        new KeyExpression(
            ClassUtils.getMethod(CheckoutHandler.class, "placeOrder", (Class<?>[]) null),
            "'a/%s/%s'.formatted(#p0.customer, " + operand + ")");

    assertThat(expression.evaluateText(new Object[] {new Checkout("ann", 7), "7"}))
        .isEqualTo("a/ann/7");
    assertThatThrownBy(
            () -> expression.evaluateText(new Object[] {new Checkout("ann", null), null}))
        .hasMessageContaining("has no value");
  }

  @Test
  void absentDetailWithConversionKeepsTheKey() {
    assertThat(
            evaluateKey("'%s/%s'.formatted(#p0.id, #p0.coupon?.trim())", new Purchase("7", null)))
        .isEqualTo("7/null");
  }

  @Test
  void absentIdOfAnotherObjectKeepsTheKey() {
    Cart cart = new Cart("7", null, null, null);

    assertThat(evaluateKey("'a/' + #p0", cart)).isEqualTo("a/" + cart);
    assertThat(evaluateKey("'%s/%s'.formatted(#p0.id, #p0.couponId)", cart)).isEqualTo("7/null");
  }

  @Test
  void defaultKeepsTheTextOfRecordWithAbsentId() {
    assertThat(evaluateKey("T(java.util.Objects).toString(#p0, '')", new Checkout("ann", null)))
        .isEqualTo("Checkout[customer=ann, requestId=null]");
  }

  @Test
  @ExpectedToFail(
      value = "Only its name distinguishes an optional id from an optional detail",
      withExceptions = AssertionError.class)
  void absentIdWithAnotherNameIsRefused() {
    assertThatThrownBy(() -> evaluateKey("'a/' + #p0", new Payment("ann", null)));
  }

  @Test
  @ExpectedToFail(
      value = "Only its name distinguishes an optional id from an optional detail",
      withExceptions = AssertionError.class)
  void absentPropertyWithAnotherNameIsRefusedInFormat() {
    assertThatThrownBy(
        () ->
            evaluateKey(
                "'a/%s/%s'.formatted(#p0.customer, #p0.attempt)", new Payment("ann", null)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'a/%s/%s'.formatted(#p0.customer, #p0.attempt)",
        "'a/' + '%s'.formatted(#p0.customer()) + T(String).valueOf(#p0.attempt())",
        "true ? 'a/%s'.formatted(#p0.customer) : 'b/%s'.formatted(#p0.attempt)"
      })
  void keyOfOnlyAbsentPropertiesIsRefused(String source) {
    assertThat(evaluateKey(source, new Payment("ann", "1"))).startsWith("a/ann");
    assertThatThrownBy(() -> evaluateKey(source, new Payment(null, null)))
        .hasMessageContainingAll("#p0.customer", "has no value");
  }

  @Test
  void defaultsKeepTheKeyOfOnlyAbsentProperties() {
    assertThat(
            evaluateKey(
                "'a/%s/%s'.formatted(#p0.customer ?: 'all', #p0.attempt)", new Payment(null, null)))
        .isEqualTo("a/all/null");
  }

  @Test
  void absentParameterBesideAnotherValueIsRefusedInFormat() {
    assertThatThrownBy(() -> evaluateKey("'a/%s/%s'.formatted(#p0, #p1)", 7))
        .hasMessageContaining("#p1 has no value");
  }

  @Test
  void emptyHeaderIsAbsent() {
    assertThat(evaluateKey("'a/' + #p1", 1)).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'a/' + #p2.id", "'a/' + #p0.hashCode()", "true ? 'a' : #p3", "'a/' +"})
  void declaredTypesRefuseExpressionBeforeAnyCall(String source) {
    assertThatThrownBy(() -> parseExpression(source)).isInstanceOf(IllegalArgumentException.class);
  }

  private static KeyExpression parseExpression(String source) {
    return new KeyExpression(
        ClassUtils.getMethod(Handler.class, "placeOrder", (Class<?>[]) null), source);
  }

  private static String evaluateKey(String source, Object value) {
    return parseExpression(source).evaluateText(new Object[] {value, "", null});
  }
}
