package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.EscrowAmount;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestBatchParserTest {
  private static final List<ByteString> MAX_KEYS =
      Collections.nCopies(Limits.MAX_KEY_COUNT, ByteString.copyFromUtf8("a key of 16 bytes"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysOfReadsCountTowardTheLimit(boolean areRelated) {
    List<ByteString> keys = Collections.nCopies(500_001, ByteString.copyFromUtf8("k"));
    Read.Builder read =
        areRelated
            ? Read.newBuilder().addAllRelatedLockKeys(keys)
            : Read.newBuilder().addAllLockKeys(keys);
    byte[] frame =
        RequestBatch.newBuilder()
            .addLockChecks(CheckLocksRequest.newBuilder().addReads(read))
            .build()
            .toByteArray();

    assertThatThrownBy(() -> RequestBatchParser.parseBatch(frame))
        .hasMessageContaining("more than 500000 fields");
  }

  @Test
  void largeFrameWithAnAcknowledgementIsParsed() throws IOException {
    checkParsing(
        RequestBatch.newBuilder()
            .addAcquires(AcquireRequest.newBuilder().addAllWriteKeys(MAX_KEYS))
            .addAcknowledgedTransactionIds(-1));
  }

  @Test
  void requestWithTheMostAmountsIsParsed() throws IOException {
    EscrowAmount amount =
        EscrowAmount.newBuilder()
            .setId(1)
            .setKey(1)
            .setDebit(1)
            .setCredit(1)
            .setMinValue(1)
            .setMaxValue(2)
            .build();
    checkParsing(
        RequestBatch.newBuilder()
            .addAcquires(
                AcquireRequest.newBuilder()
                    .addAllReservationKeys(MAX_KEYS)
                    .addAllAmounts(
                        Collections.nCopies(
                            Limits.MAX_MARK_COUNT / Limits.MARKS_PER_AMOUNT, amount))));
  }

  @Test
  void requestWithTheMostReadsIsParsed() throws IOException {
    Read read =
        Read.newBuilder()
            .setPosition(1)
            .setMaxGrantIndex(1)
            .setRejectsIntermediateState(true)
            .addMarkPatterns(1)
            .addRelatedPatterns(1)
            .build();
    checkParsing(
        RequestBatch.newBuilder()
            .addAcquires(
                AcquireRequest.newBuilder()
                    .addReads(
                        Read.newBuilder().addAllLockKeys(MAX_KEYS).addAllRelatedLockKeys(MAX_KEYS))
                    .addAllReads(Collections.nCopies(Limits.MAX_MARK_COUNT / 3, read))));
  }

  private static void checkParsing(RequestBatch.Builder builder) throws IOException {
    RequestBatch batch = builder.build();

    assertThat(RequestBatchParser.parseBatch(batch.toByteArray()).equals(batch)).isTrue();
  }
}
