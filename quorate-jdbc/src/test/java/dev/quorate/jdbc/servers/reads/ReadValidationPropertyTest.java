package dev.quorate.jdbc.servers.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ReadValidationRun;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No transaction commits a write after it has read one that is undone. */
class ReadValidationPropertyTest {
  private static final int ROUND_COUNT = 30;

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("dev.quorate.jdbc.servers.reads.ReadKeyPropertyTest#listCases")
  void committedTransactionsEqualTheOracle(Engine engine, long seed) throws Exception {
    try (ReadValidationRun run =
        new ReadValidationRun(engine, ReadKeyPropertyTest.createRandom(engine, seed), true)) {
      assertThat(run.runRounds(ROUND_COUNT)).as("commits after a writer's rollback").isPositive();
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void oracleRejectsARunWithoutValidation(Engine engine) throws Exception {
    try (ReadValidationRun run =
        new ReadValidationRun(engine, ReadKeyPropertyTest.createRandom(engine, 0), false)) {
      assertThatThrownBy(() -> run.runRounds(ROUND_COUNT))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining(ReadValidationRun.ORACLE_DESCRIPTION);
    }
  }
}
