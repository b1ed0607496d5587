package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.wire.Read;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LockConversionsTest {
  @Test
  void readsBeyondTheLimitOfRelatedKeysBecomeContinuations() {
    List<ReadKey> keys =
        IntStream.range(0, 50)
            .<ReadKey>mapToObj(
                index -> ReadKey.ofLock(LockKey.inNamespace("row").addInteger(index).build()))
            .toList();
    ReadSet read = new ReadSet(1, 0, keys.subList(0, 1), keys, false, 0);
    int listingCount = Limits.MAX_KEY_COUNT / keys.size();

    List<Read> messages =
        LockConversions.convertReads(Collections.nCopies(listingCount + 10, read));

    assertThat(messages.subList(0, listingCount))
        .allMatch(each -> !each.getIsContinuation() && each.getRelatedLockKeysCount() == 50);
    assertThat(messages.subList(listingCount, listingCount + 10))
        .allMatch(
            each ->
                each.getIsContinuation()
                    && each.getRelatedLockKeysCount() == 0
                    && each.getLockKeysCount() == 1);
  }
}
