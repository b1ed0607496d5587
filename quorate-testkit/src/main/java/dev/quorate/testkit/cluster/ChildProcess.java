package dev.quorate.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A JVM on this JVM's class path whose main method calls {@link ControlServer#serveParent}. It ends
 * when this JVM does, however this JVM ends.
 *
 * @param <C> the interface that the child serves; arguments and results travel as JSON
 */
public final class ChildProcess<C> {
  private static final List<String> COMMON_JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          // Standard output is the control channel.
          "-XX:+DisplayVMOutputToStderr",
          "-Xlog:disable",
          "-Xlog:all=warning:stderr");

  private final String name;
  private final Path logFile;
  private final Process process;
  private final PrintWriter requests;
  private final C control;
  private final Map<Long, CompletableFuture<ControlProtocol.Response>> pendingCalls =
      new ConcurrentHashMap<>();
  private volatile boolean hasClosedOutput;

  private ChildProcess(String name, Path logFile, Process process, Class<C> controlType) {
    this.name = name;
    this.logFile = logFile;
    this.process = process;
    requests = new PrintWriter(process.outputWriter(UTF_8), true);
    control = ControlProtocol.createProxy(controlType, name, this::sendRequest);
  }

  /** Starts {@code mainClass}, and appends its standard error to {@code logFile}. */
  static <C> ChildProcess<C> start(
      String name,
      Class<?> mainClass,
      Class<C> controlType,
      List<String> jvmOptions,
      int reservedProcessorCount,
      Path logFile) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(COMMON_JVM_OPTIONS);
    if (!System.getProperty("os.name").equals("Linux")) {
      command.add("-XX:+IgnoreUnrecognizedVMOptions"); // For UseTransparentHugePages.
    }
    command.add("-XX:ErrorFile=" + logFile + ".crash");
    command.addAll(jvmOptions);
    // The name only identifies the process in a process listing.
    command.addAll(List.of(mainClass.getName(), name));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    ChildProcess<C> child =
        new ChildProcess<>(
            name,
            logFile,
            ProcessSpawner.startProcess(name, builder, reservedProcessorCount),
            controlType);
    Thread.ofPlatform().name("control-" + name).daemon().start(child::readResponses);
    return child;
  }

  /**
   * Returns a proxy whose calls block until the child answers, or throw {@link ProcessException}.
   */
  C getControl() {
    return control;
  }

  ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Sends SIGKILL and waits for the exit. */
  void killProcess() {
    process.destroyForcibly().onExit().join();
  }

  /** Sends the signal {@code signalName}, such as STOP. */
  void sendSignal(String signalName) {
    try {
      Process kill =
          new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + process.pid()).start();
      if (kill.waitFor() != 0 && process.isAlive()) {
        throw new ProcessException("cannot send SIG" + signalName + " to " + name);
      }
    } catch (IOException | InterruptedException e) {
      throw new ProcessException("cannot send SIG" + signalName + " to " + name, e);
    }
  }

  /** Waits for the exit and describes it. */
  String describeExit() {
    return name + " exited with code " + process.onExit().join().exitValue() + "; see " + logFile;
  }

  private ControlProtocol.Response sendRequest(ControlProtocol.Request request) {
    CompletableFuture<ControlProtocol.Response> call = new CompletableFuture<>();
    pendingCalls.put(request.id(), call);
    try {
      if (hasClosedOutput) {
        throw new ProcessException(describeExit());
      }
      requests.println(Json.formatValue(request));
      return call.get(ControlProtocol.CALL_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw new ProcessException(describeExit(), e);
    } catch (TimeoutException | InterruptedException e) {
      throw new ProcessException(
          name + " did not answer " + request.method() + "; see " + logFile, e);
    } finally {
      pendingCalls.remove(request.id());
    }
  }

  private void readResponses() {
    try (BufferedReader responses = process.inputReader(UTF_8)) {
      // A JVM that crashes prints to standard output whatever its options say.
      responses.lines().filter(line -> line.startsWith("{")).forEach(this::completeCall);
    } catch (IOException | UncheckedIOException e) {
      // The channel is unusable, so callers must not wait for the process.
      process.destroyForcibly();
    } finally {
      hasClosedOutput = true;
      pendingCalls
          .values()
          .forEach(call -> call.completeExceptionally(new IOException("end of output")));
    }
  }

  private void completeCall(String line) {
    ControlProtocol.Response response = Json.parseValue(line, ControlProtocol.Response.class);
    CompletableFuture<ControlProtocol.Response> call = pendingCalls.get(response.id());
    if (call != null) {
      call.complete(response);
    }
  }
}
