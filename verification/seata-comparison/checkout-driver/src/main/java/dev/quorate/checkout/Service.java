package dev.quorate.checkout;

import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.ProcessSpawner;
import dev.quorate.testkit.cluster.Workspace;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A running process of the example. */
record Service(String name, Process process, int port, Path logDirectory) {
  private static final Path JDK_BINARY_DIRECTORY = Path.of(System.getProperty("java.home"), "bin");

  /** Starts the process without waiting for it. Closing {@code workspace} kills it. */
  static Service start(
      Workspace workspace,
      String name,
      String jdbcUrl,
      List<String> jvmOptions,
      String... arguments) {
    int port = Ports.allocateAddress(Ports.LOOPBACK_HOST).port();
    List<String> command =
        new ArrayList<>(List.of(JDK_BINARY_DIRECTORY.resolve("java").toString()));
    command.addAll(jvmOptions);
    command.addAll(
        List.of(
            "dev.quorate.examples.checkout.CheckoutExample",
            name,
            "--server.port=" + port,
            "--spring.datasource.url=" + jdbcUrl));
    command.addAll(List.of(arguments));
    Path logDirectory = workspace.getLogDirectory();
    Process process =
        ProcessSpawner.startProcess(
            name,
            new ProcessBuilder(command)
                .directory(logDirectory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(logDirectory.resolve(name + ".log").toFile()));
    workspace.addResource(() -> process.destroyForcibly().onExit().join());
    return new Service(name, process, port, logDirectory);
  }

  String getUrl() {
    return "http://" + Ports.LOOPBACK_HOST + ":" + port;
  }

  boolean isListening() {
    if (!process.isAlive()) {
      throw new ProcessException("the " + name + " service exited; see " + logDirectory);
    }
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notListening) {
      return false;
    }
  }

  /** Starts a flight recording with the options of {@code jcmd JFR.start}. */
  void startRecording(String options) {
    runDiagnosticCommand("JFR.start name=benchmark " + options);
  }

  /** Returns the recording's file, whose name ends with {@code suffix}. */
  Path stopRecording(String suffix) {
    Path file = logDirectory.resolve(name + "-" + suffix + ".jfr");
    runDiagnosticCommand("JFR.stop name=benchmark filename=" + file.getFileName());
    return file;
  }

  private void runDiagnosticCommand(String command) {
    ProcessBuilder jcmd =
        new ProcessBuilder(
                JDK_BINARY_DIRECTORY.resolve("jcmd").toString(),
                Long.toString(process.pid()),
                command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(logDirectory.resolve("jcmd.log").toFile()));
    if (ProcessSpawner.startProcess("jcmd", jcmd).onExit().join().exitValue() != 0) {
      throw new ProcessException(command + " failed; see " + logDirectory);
    }
  }
}
