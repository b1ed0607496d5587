package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class DemoCommandTest extends EndToEndFixture {

  @Test
  void demoKillsLeaderAndReconcilesDatabases() throws IOException {
    assertThat(launcher.runCommand(0, "demo").readOutput())
        .contains("commits/s", "(kill leader) starts", "Money and stock add up")
        .doesNotContain("!=");
    assertThat(launcher.getTemporaryDirectory()).isEmptyDirectory();
  }

  @Test
  void interruptedDemoLeavesNoProcessOrFile() throws IOException {
    RunningCommand demo = launcher.startCommand("demo").awaitOutput("commits/s");
    List<ProcessHandle> children = demo.listChildren();

    demo.terminateProcess();

    assertThat(children).hasSizeGreaterThanOrEqualTo(4).noneMatch(ProcessHandle::isAlive);
    assertThat(launcher.getTemporaryDirectory()).isEmptyDirectory();
    assertThat(demo.readErrors()).isEmpty();
  }
}
