package dev.quorate.coordinator.leader.lock;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyHashesTest {
  @Test
  void hashIsTheReferenceXxh3() {
    assertThat(KeyHashes.hash(ByteString.EMPTY)).isEqualTo(0x2D06800538D394C2L);
  }

  @Test
  void repeatedAndExcludedKeysAreDropped() {
    ByteString first = ByteString.copyFromUtf8("first");
    ByteString second = ByteString.copyFromUtf8("second");

    assertThat(
            KeyHashes.hashAll(List.of(first, second, first), new long[] {KeyHashes.hash(second)}))
        .containsExactly(KeyHashes.hash(first));
  }
}
