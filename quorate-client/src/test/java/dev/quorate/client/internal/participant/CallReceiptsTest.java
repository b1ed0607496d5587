package dev.quorate.client.internal.participant;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.ResourceName;
import java.lang.management.ManagementFactory;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

final class CallReceiptsTest {
  private static final long CALL_ID = 0xab;
  private static final String USUAL_RECEIPT = "00000000000000ab-12:fedcba9876543210";
  private static final List<String> RECEIPTS =
      List.of(
          "00000000000000ab-0",
          "00000000000000ab-123456;stock",
          "00000000000000ab-1-1f",
          USUAL_RECEIPT,
          USUAL_RECEIPT + ";stock-00;wallet.1");
  private static final Pattern SYNTAX =
      Pattern.compile(
          "0{14}[aA][bB]-(\\d{1,6})(?::(\\p{XDigit}{16}))?((?:;[A-Za-z0-9][A-Za-z0-9._-]{0,127})*)");
  private static final String CHARACTERS = "019aAfgz-:;._+ ";
  private static final int RECEIPT_COUNT = 20_000;

  @Test
  void acceptsExactlyTheReceiptsOfItsSyntax() {
    Random random = new Random(1);
    for (int index = 0; index < RECEIPT_COUNT; index++) {
      String receipt = createMutatedReceipt(random);
      Matcher parts = SYNTAX.matcher(receipt);
      boolean isValid = parts.matches();
      CallReceipts receipts = createReceipts();

      assertThat(receipts.addReceipt(CALL_ID, receipt) == null).as(receipt).isEqualTo(isValid);

      assertThat(receipts.getCalleeBranchCount())
          .isEqualTo(isValid ? Integer.parseInt(parts.group(1)) : 0);
      assertThat(receipts.closeImpliedIdSum())
          .isEqualTo(
              isValid && parts.group(2) != null
                  ? HexFormat.fromHexDigitsToLong(parts.group(2))
                  : 0);
      assertThat(receipts.listPreparedResources().stream().map(ResourceName::value))
          .containsExactlyElementsOf(
              Pattern.compile(";")
                  .splitAsStream(isValid ? parts.group(3) : "")
                  .skip(1)
                  .distinct()
                  .toList());
    }
  }

  @Test
  void usualReceiptAllocatesNothing() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    CallReceipts receipts = createReceipts();
    assertThat(receipts.addReceipt(CALL_ID, USUAL_RECEIPT)).isNull();

    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int index = 0; index < RECEIPT_COUNT; index++) {
      receipts.addReceipt(CALL_ID, USUAL_RECEIPT);
    }

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / RECEIPT_COUNT).isZero();
  }

  private static String createMutatedReceipt(Random random) {
    StringBuilder receipt = new StringBuilder(RECEIPTS.get(random.nextInt(RECEIPTS.size())));
    for (int count = random.nextInt(3); count > 0 && receipt.length() > 0; count--) {
      int index = random.nextInt(receipt.length());
      char character = CHARACTERS.charAt(random.nextInt(CHARACTERS.length()));
      switch (random.nextInt(4)) {
        case 0 -> receipt.setCharAt(index, character);
        case 1 -> receipt.insert(index + 1, character);
        case 2 -> receipt.deleteCharAt(index);
        default -> receipt.setLength(index);
      }
    }
    return receipt.toString();
  }

  private static CallReceipts createReceipts() {
    return CallReceipts.forContext(
        TransactionContext.fromHeader("0000000000010001-0000000000000001-5000-0000000000000001-3"));
  }
}
