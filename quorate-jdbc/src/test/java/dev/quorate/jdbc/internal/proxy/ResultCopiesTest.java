package dev.quorate.jdbc.internal.proxy;

import static dev.quorate.jdbc.internal.proxy.ResultCopies.copyContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.mariadb.jdbc.MariaDbBlob;
import org.mariadb.jdbc.MariaDbClob;

final class ResultCopiesTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "cafe credit=9", "café credit=9"})
  void copyOfAMariaDbLobHasEveryByte(String text) {
    byte[] expected = text.getBytes(UTF_8);
    assertThat(copyContent(new MariaDbClob(expected))).isEqualTo(expected);
    assertThat(copyContent(new MariaDbBlob(expected))).isEqualTo(expected);
  }

  @Test
  void largeByteArrayIsComparedWithoutACopy() {
    byte[] content = new byte[1_000_000];
    Object recorded = copyContent(content);
    assertThat(recorded).isNotInstanceOf(byte[].class).isEqualTo(copyContent(content.clone()));
    content[content.length - 1] = 1;
    assertThat(copyContent(content)).isNotEqualTo(recorded);
  }
}
