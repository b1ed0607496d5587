package dev.quorate.jdbc.internal.undo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.dialect.support.IntegerCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class VersionsTest {
  @Test
  void unusedVersionFollowsEveryIncrementAcrossOverflow() {
    Random random = new Random(1);
    ValueCodec codec = IntegerCodec.createSigned(SqlTemplate.IDENTITY, Byte.SIZE);
    for (int trial = 0; trial < 2_000; trial++) {
      byte version = (byte) random.nextInt();
      List<Object> versions = new ArrayList<>(Collections.singleton(null));
      for (int count = random.nextInt(100); count >= 0; count--) {
        versions.add((long) version++);
      }
      Collections.shuffle(versions, random);

      assertThat(Versions.computeUnusedVersion(codec, versions))
          .as("%s", versions)
          .isEqualTo((long) version);
    }
  }
}
