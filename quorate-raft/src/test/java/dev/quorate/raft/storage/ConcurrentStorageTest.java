package dev.quorate.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.raft.storage.directory.DataDirectory;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentStorageTest {
  /** {@link StorageLoad#runLoad} fails unless a restart recovers every entry. */
  @Test
  @Timeout(300)
  void loopsWriterAndBackgroundThreadsLoseNothing(@TempDir Path directory) throws Exception {
    new StorageLoad(StorageSettings.SMALL, 4, 2000, 5000, 20_000, Duration.ofSeconds(1))
        .runLoad(directory);

    DataDirectory data = new DataDirectory(new FileSystemDisk(), directory);
    assertThat(data.getSnapshotFiles().listNumbers()).hasSizeLessThanOrEqualTo(4);
  }
}
