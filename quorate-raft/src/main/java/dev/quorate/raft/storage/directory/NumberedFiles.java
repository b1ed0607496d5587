package dev.quorate.raft.storage.directory;

import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The files in {@code directory} whose names are a 16-digit number followed by {@code suffix}. */
public record NumberedFiles(Disk disk, Path directory, String suffix) {
  private static final int DIGIT_COUNT = 16;
  private static final String QUARANTINE_SUFFIX = ".damaged";

  public Path getPath(long number) {
    return directory.resolve(String.format(Locale.ROOT, "%016d%s", number, suffix));
  }

  public NavigableSet<Long> listNumbers() throws IOException {
    Pattern pattern = Pattern.compile("[0-9]{" + DIGIT_COUNT + "}" + Pattern.quote(suffix));
    NavigableSet<Long> numbers = new TreeSet<>();
    for (String name : disk.listFiles(directory)) {
      if (pattern.matcher(name).matches()) {
        numbers.add(Long.parseLong(name, 0, DIGIT_COUNT, 10));
      }
    }
    return numbers;
  }

  /** Returns the highest number in use, or 0. */
  public long findLastNumber() throws IOException {
    NavigableSet<Long> numbers = listNumbers();
    return numbers.isEmpty() ? 0 : numbers.last();
  }

  public DiskFile createFile(long number) throws IOException {
    return disk.createFile(getPath(number));
  }

  public DiskFile openFile(long number) throws IOException {
    return disk.openFile(getPath(number));
  }

  public void deleteFile(long number) throws IOException {
    disk.deleteFile(getPath(number));
  }

  public void forceDirectory() throws IOException {
    disk.forceDirectory(directory);
  }

  /** Sets {@code numbers} aside for an operator, replacing the files set aside earlier. */
  public void quarantineFiles(Iterable<Long> numbers) throws IOException {
    for (String name : disk.listFiles(directory)) {
      if (name.endsWith(suffix + QUARANTINE_SUFFIX)) {
        disk.deleteFile(directory.resolve(name));
      }
    }
    for (long number : numbers) {
      Path path = getPath(number);
      disk.renameFile(path, path.resolveSibling(path.getFileName() + QUARANTINE_SUFFIX));
    }
  }
}
