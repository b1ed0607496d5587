package dev.quorate.testkit.cluster;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/** Operations on directory trees that tolerate files being deleted concurrently. */
public final class Directories {
  private Directories() {}

  /** Creates {@code directory} and its parents, and returns it. */
  public static Path createTree(Path directory) {
    try {
      return Files.createDirectories(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create directory " + directory + ": " + e, e);
    }
  }

  /** Returns the entries of {@code directory}; none if it is not a directory. */
  public static List<Path> listEntries(Path directory) {
    File[] entries = Files.isSymbolicLink(directory) ? null : directory.toFile().listFiles();
    return entries == null ? List.of() : Arrays.stream(entries).map(File::toPath).sorted().toList();
  }

  public static long measureSizeBytes(Path root) {
    return Files.isDirectory(root)
        ? listEntries(root).stream().mapToLong(Directories::measureSizeBytes).sum()
        : root.toFile().length();
  }

  /** Appends {@code content} to {@code file}, which it creates if necessary. */
  public static void appendBytes(Path file, byte[] content) {
    try {
      Files.write(file, content, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }

  public static void deleteTree(Path root) {
    listEntries(root).forEach(Directories::deleteTree);
    try {
      Files.deleteIfExists(root);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot delete " + root + ": " + e, e);
    }
  }

  /** Copies file by file, as a backup tool does; the copy of a changing tree is not atomic. */
  public static void copyTree(Path source, Path target) {
    try {
      Files.copy(source, target, StandardCopyOption.COPY_ATTRIBUTES);
    } catch (NoSuchFileException e) {
      return;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot copy " + source + " to " + target + ": " + e, e);
    }
    listEntries(source).forEach(entry -> copyTree(entry, target.resolve(entry.getFileName())));
  }
}
