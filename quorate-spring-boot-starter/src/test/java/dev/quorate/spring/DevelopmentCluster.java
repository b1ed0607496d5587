package dev.quorate.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.protocol.ResourceName;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.springframework.boot.json.JsonParserFactory;

/**
 * A {@code quorate dev} process. An embedded cluster would put the server's Netty on the class
 * path, which must be an application's.
 */
record DevelopmentCluster(Process process, String seed, String startupOutput)
    implements AutoCloseable {
  private static final String COMMAND = "../bin/quorate";

  /** The cluster that the tests of this JVM share. */
  static final String SEED = startCluster(1).seed();

  static DevelopmentCluster startCluster(int nodeCount) {
    try {
      Process process =
          new ProcessBuilder(COMMAND, "dev", "--nodes=" + nodeCount, "--port=0")
              .redirectErrorStream(true)
              .start();
      Runtime.getRuntime().addShutdownHook(new Thread(process::destroy));
      BufferedReader reader = process.inputReader(UTF_8);
      StringBuilder output = new StringBuilder();
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        Matcher seed = Pattern.compile("--seeds (\\S+)").matcher(line);
        if (seed.find()) {
          return new DevelopmentCluster(process, seed.group(1), output.toString());
        }
        output.append(line).append('\n');
      }
      throw new IllegalStateException("quorate dev exited:\n" + output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL to the node that leads the group of {@code resourceName}. It then restarts. */
  void killLeader(String resourceName) throws IOException {
    Process status = new ProcessBuilder(COMMAND, "status", "--json", "--seeds=" + seed).start();
    String json = new String(status.getInputStream().readAllBytes(), UTF_8);
    List<?> groups = (List<?>) JsonParserFactory.getJsonParser().parseMap(json).get("groups");
    Map<?, ?> group =
        (Map<?, ?>) groups.get(new ResourceName(resourceName).computeGroupId(groups.size()));
    Matcher nodeRow =
        Pattern.compile("(?m)^ *" + group.get("leader_node_id") + " +\\S+ +(\\d+)")
            .matcher(startupOutput);
    assertThat(nodeRow.find()).as(json).isTrue();
    long pid = Long.parseLong(nodeRow.group(1));
    process
        .descendants()
        .filter(node -> node.pid() == pid)
        .findAny()
        .orElseThrow()
        .destroyForcibly();
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }
}
