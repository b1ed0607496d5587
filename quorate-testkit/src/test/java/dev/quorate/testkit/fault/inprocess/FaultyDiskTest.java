package dev.quorate.testkit.fault.inprocess;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultyDiskTest {
  @TempDir Path directory;
  private final FaultyDisk disk = new FaultyDisk();

  @Test
  void powerLossRevertsUnsyncedOverwritesAndAppends() throws IOException {
    try (DiskFile file = disk.createFile(directory.resolve("log"))) {
      writeText(file, "synced", 0);
      file.force();
      writeText(file, "first overwrite", 2);
      writeText(file, "second", 0);

      disk.losePower();
    }

    assertThat(directory.resolve("log")).hasContent("synced");
  }

  @Test
  void powerLossRevertsClosedAndRenamedFile() throws IOException {
    try (DiskFile file = disk.createFile(directory.resolve("temporary"))) {
      writeText(file, "unsynced", 0);
    }
    disk.renameFile(directory.resolve("temporary"), directory.resolve("snapshot"));

    disk.losePower();

    assertThat(directory.resolve("snapshot")).isEmptyFile();
  }

  @Test
  void fsyncTakesAtLeastTheDelay() throws IOException {
    disk.setFsyncDelayMs(50);
    try (DiskFile file = disk.createFile(directory.resolve("log"))) {
      long startNs = System.nanoTime();

      file.force();

      assertThat(Duration.ofNanos(System.nanoTime() - startNs))
          .isGreaterThanOrEqualTo(Duration.ofMillis(50));
    }
  }

  private static void writeText(DiskFile file, String text, long offset) throws IOException {
    file.write(ByteBuffer.wrap(text.getBytes(UTF_8)), offset);
  }
}
