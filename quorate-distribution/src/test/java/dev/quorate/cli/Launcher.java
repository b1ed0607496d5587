package dev.quorate.cli;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/**
 * Runs the real {@code bin/quorate} through a symbolic link, from a prebuilt installation whose
 * class path is that of the tests.
 */
final class Launcher implements AutoCloseable {
  static final Path PROJECT_DIRECTORY = Path.of("..").toAbsolutePath().normalize();

  private final Path directory;
  private final Path link;
  private final List<RunningCommand> commands = new ArrayList<>();
  private final List<String> jvmOptions = new ArrayList<>();
  private List<String> commandPrefix = List.of();

  Launcher(Path directory) throws IOException {
    this.directory = directory;
    Path installation = directory.resolve("installation with spaces");
    copyFile("bin/quorate", installation.resolve("bin/quorate"));
    copyFile("scripts/lib/toolchain.sh", installation.resolve("scripts/lib/toolchain.sh"));
    copyFile(
        "quorate-server/src/main/resources/dev/quorate/server/jvm.options",
        installation.resolve("build/dist/jvm.options"));
    Path libraryDirectory = Files.createDirectories(installation.resolve("build/dist/lib"));
    writeClassPathJar(libraryDirectory.resolve("class-path.jar"));
    Files.writeString(libraryDirectory.resolve("server.classpath"), "lib/class-path.jar");
    link =
        Files.createSymbolicLink(
            directory.resolve("quorate"),
            directory.relativize(installation.resolve("bin/quorate")));
    addJvmOption("-Djava.io.tmpdir=" + Files.createDirectory(getTemporaryDirectory()));
    // Under root, database servers run as another user, who must reach their directories.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
  }

  /** Returns the {@code java.io.tmpdir} of the commands. */
  Path getTemporaryDirectory() {
    return directory.resolve("tmp");
  }

  void addJvmOption(String option) {
    jvmOptions.add(option);
  }

  /** Applies to the commands that start afterwards. */
  void limitOpenFiles(int maxCount) {
    commandPrefix = List.of("sh", "-c", "ulimit -n " + maxCount + " && exec \"$@\"", "sh");
  }

  /** Starts a command in the test's directory. */
  RunningCommand startCommand(String... arguments) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                Stream.concat(
                        Stream.concat(commandPrefix.stream(), Stream.of(link.toString())),
                        Arrays.stream(arguments))
                    .toList())
            .directory(directory.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("QUORATE_JAVA_OPTIONS", String.join("\n", jvmOptions));
    builder.environment().put("LC_ALL", "C");
    builder.environment().remove("QUORATE_CONFIG");
    commands.add(new RunningCommand(builder, directory.resolve("command-" + commands.size())));
    return commands.getLast();
  }

  /** Runs a command to its end, and asserts its exit code. */
  RunningCommand runCommand(int expectedExitCode, String... arguments) throws IOException {
    return startCommand(arguments).assertExitCode(expectedExitCode);
  }

  @Override
  public void close() {
    commands.forEach(RunningCommand::killProcess);
  }

  private static void copyFile(String source, Path target) throws IOException {
    Files.createDirectories(target.getParent());
    Files.copy(PROJECT_DIRECTORY.resolve(source), target, StandardCopyOption.COPY_ATTRIBUTES);
  }

  private static void writeClassPathJar(Path file) throws IOException {
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(joining(" ")));
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
  }
}
