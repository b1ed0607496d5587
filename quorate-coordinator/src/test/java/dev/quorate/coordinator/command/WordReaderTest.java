package dev.quorate.coordinator.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WordReaderTest {
  private static final long[] WORDS = LongStream.range(-50, 50).toArray();

  @Test
  void readsEveryFormOfByteString() {
    ByteString flat = encodeWords();
    ByteString slice = ByteString.copyFrom(new byte[3]).concat(flat);
    ByteBuffer direct = ByteBuffer.allocateDirect(flat.size()).put(flat.toByteArray()).flip();

    for (ByteString words :
        List.of(
            flat,
            ByteString.copyFrom(slice.toByteArray()).substring(3),
            flat.substring(0, 301).concat(flat.substring(301)),
            UnsafeByteOperations.unsafeWrap(direct))) {
      WordReader reader = new WordReader(words);
      assertThat(reader.readArray(WORDS.length)).isEqualTo(WORDS);
      assertThat(reader.hasNext()).isFalse();
    }
  }

  @Test
  void doesNotReadTheSharedArrayPastTheEndOfASlice() {
    WordReader reader = new WordReader(encodeWords().substring(0, Long.BYTES + 7));

    assertThat(reader.read()).isEqualTo(WORDS[0]);
    assertThatThrownBy(reader::read).isInstanceOf(IndexOutOfBoundsException.class);
  }

  private static ByteString encodeWords() {
    WordWriter writer = new WordWriter();
    writer.writeAll(WORDS);
    return writer.takeWords();
  }
}
