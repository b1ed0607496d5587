package dev.quorate.testkit.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The child's side of a {@link ChildProcess}. */
public final class ControlServer {
  private static final int PR_SET_PDEATHSIG = 1;
  private static final long SIGKILL = 9;
  private static final Duration SHUTDOWN_DELAY = Duration.ofSeconds(1);

  private ControlServer() {}

  /**
   * Serves the parent's calls, concurrently, until the parent ends; then halts the JVM. Call it
   * from the main thread before anything writes to standard output.
   */
  public static <C> void serveParent(Class<C> controlType, C control) throws IOException {
    PrintStream responses = new PrintStream(System.out, true, UTF_8);
    System.setOut(System.err);
    requestKillOnParentDeath();
    // Ctrl-C reaches the whole process group. The parent must not mistake it for a failure here.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Tasks.sleepFor(SHUTDOWN_DELAY)));
    Executor executor = Executors.newCachedThreadPool();
    try {
      BufferedReader requests = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = requests.readLine(); line != null; line = requests.readLine()) {
        ControlProtocol.Request request = Json.parseValue(line, ControlProtocol.Request.class);
        executor.execute(
            () ->
                responses.println(
                    Json.formatValue(ControlProtocol.invokeMethod(controlType, control, request))));
      }
    } finally {
      Runtime.getRuntime().halt(0);
    }
  }

  /**
   * End of input ends a running child, but one that is stopped by SIGSTOP cannot read. On Linux the
   * kernel kills it. The request lasts as long as the calling thread.
   */
  private static void requestKillOnParentDeath() throws IOException {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    try {
      int result =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("prctl"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
                      Linker.Option.firstVariadicArg(1))
                  .invokeExact(PR_SET_PDEATHSIG, SIGKILL);
      if (result != 0) {
        throw new IOException("prctl returned " + result);
      }
    } catch (Throwable e) {
      throw new IOException("cannot set PR_SET_PDEATHSIG", e);
    }
  }
}
