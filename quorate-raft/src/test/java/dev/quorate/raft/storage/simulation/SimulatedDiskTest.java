package dev.quorate.raft.storage.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.raft.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The crash tests are only as strict as this disk is hostile. */
class SimulatedDiskTest {
  private static final Path DIRECTORY = Path.of("/data");
  private static final Path FILE = DIRECTORY.resolve("file");

  @Test
  void powerLossKeepsAnySubsetOfUnsyncedSectors() throws IOException {
    Set<String> outcomes = new HashSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedDisk disk = createDisk(seed);
      writeSectors(disk.openFile(FILE), 2);
      disk.losePower();
      outcomes.add(readSectors(disk));
    }
    assertThat(outcomes).containsExactlyInAnyOrder("11", "12", "21", "22");
  }

  @Test
  void powerLossMayUndoUnsyncedRename() throws IOException {
    Set<List<String>> outcomes = new HashSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimulatedDisk disk = createDisk(seed);
      disk.renameFile(FILE, DIRECTORY.resolve("renamed"));
      disk.losePower();
      outcomes.add(disk.listFiles(DIRECTORY));
    }
    assertThat(outcomes).containsExactlyInAnyOrder(List.of("file"), List.of("renamed"));
  }

  @Test
  void dataOfFailedForceIsReadableButNeverDurable() throws IOException {
    SimulatedDisk disk = createDisk(1);
    DiskFile file = disk.openFile(FILE);
    writeSectors(file, 2);
    disk.failNextForce();
    assertThatIOException().isThrownBy(file::force);
    file.force();

    disk.killProcess();
    assertThatIOException().isThrownBy(file::getSize);
    assertThat(readSectors(disk)).isEqualTo("22");
    disk.losePower();
    assertThat(readSectors(disk)).isEqualTo("11");
  }

  private static SimulatedDisk createDisk(int seed) throws IOException {
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
    try (DiskFile file = disk.createFile(FILE)) {
      writeSectors(file, 1);
      file.force();
    }
    disk.forceDirectory(DIRECTORY);
    return disk;
  }

  private static void writeSectors(DiskFile file, int value) throws IOException {
    byte[] bytes = new byte[1024];
    Arrays.fill(bytes, (byte) value);
    file.write(ByteBuffer.wrap(bytes), 0);
  }

  private static String readSectors(SimulatedDisk disk) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(1024);
    try (DiskFile file = disk.openFile(FILE)) {
      file.read(bytes, 0);
    }
    return String.valueOf(bytes.get(0)) + bytes.get(512);
  }
}
