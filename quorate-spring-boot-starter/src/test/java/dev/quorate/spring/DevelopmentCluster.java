package dev.quorate.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The {@code quorate dev} process that the tests of this JVM share. An embedded cluster would put
 * the server's Netty on the class path, which must be an application's.
 */
final class DevelopmentCluster {
  static final String SEED = startCluster();

  private DevelopmentCluster() {}

  private static String startCluster() {
    try {
      Process process =
          new ProcessBuilder("../bin/quorate", "dev", "--nodes", "1", "--port", "0")
              .redirectErrorStream(true)
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      BufferedReader reader = process.inputReader(UTF_8);
      StringBuilder output = new StringBuilder();
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        Matcher seed = Pattern.compile("--seeds (\\S+)").matcher(line);
        if (seed.find()) {
          return seed.group(1);
        }
        output.append(line).append('\n');
      }
      throw new IllegalStateException("quorate dev exited:\n" + output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
