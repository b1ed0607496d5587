package dev.quorate.jdbc.servers.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.KeyMatcher;
import dev.quorate.jdbc.servers.KeyMatcher.Observation;
import dev.quorate.jdbc.servers.ReadSchema;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlCall;
import dev.quorate.jdbc.servers.StatementGenerator;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the analysis of random statements with what the database returns for them. */
class ReadKeyPropertyTest {
  private static final int SEED_COUNT = Integer.getInteger("quorate.test.seedCount", 2);
  private static final int FIRST_SEED = Integer.getInteger("quorate.test.firstSeed", 0);
  private static final int READ_COUNT = 100;
  private static final int CHANGE_COUNT = 20;

  static Stream<Arguments> listCases() {
    return Engine.listProducts()
        .flatMap(
            engine ->
                LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(seed -> Arguments.of(engine, seed)));
  }

  /** The first values of a {@link Random} are similar for similar seeds. */
  static Random createRandom(Engine engine, long seed) {
    return new Random(new SplittableRandom(seed * 31 + engine.name().hashCode()).nextLong());
  }

  /** Either state can be the one that an undo restores, so the keys of both must match. */
  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("listCases")
  void keysMatchEveryWriteThatChangesTheResult(Engine engine, long seed) throws Exception {
    Random random = createRandom(engine, seed);
    ReadSchema schema = ReadSchema.generate(engine, random);
    StatementGenerator generator = new StatementGenerator(engine, schema, random);
    try (ScratchDatabase database = new ScratchDatabase(engine);
        KeyMatcher matcher = new KeyMatcher(database, List.of())) {
      schema.createTables(database);
      generator.insertRows(database);
      List<SqlCall> reads =
          Stream.generate(
                  () ->
                      random.nextInt(6) == 0
                          ? generator.generateWrite()
                          : generator.generateQuery())
              .limit(READ_COUNT)
              .toList();
      List<Observation> previous = observeCalls(matcher, reads);
      int changedCount = 0;
      int unmatchedCount = 0;
      for (int change = 0; change < CHANGE_COUNT; ) {
        SqlCall write = generator.generateWrite();
        List<List<String>> initialRows = ReadSchema.readRows(database);
        LockSet writer = matcher.observeCall(write, ReadSchema.TABLES, true).locks();
        if (writer.isEmpty()) {
          continue;
        }
        change++;
        List<Observation> current = observeCalls(matcher, reads);
        for (int index = 0; index < READ_COUNT; index++) {
          Observation before = previous.get(index);
          Observation after = current.get(index);
          changedCount += before.rows().equals(after.rows()) ? 0 : 1;
          if (!before.dependsOn(writer) || !after.dependsOn(writer)) {
            unmatchedCount++;
            assertThat(after.rows())
                .as("%s%nafter %s%non %s%nin %s", reads.get(index), write, initialRows, schema)
                .isEqualTo(before.rows());
          }
        }
        previous = current;
      }
      assertThat(changedCount).as("reads whose result a write has changed").isPositive();
      assertThat(unmatchedCount).as("reads that do not match a write").isPositive();
    }
  }

  private static List<Observation> observeCalls(KeyMatcher matcher, List<SqlCall> calls)
      throws SQLException {
    List<Observation> observations = new ArrayList<>();
    for (SqlCall call : calls) {
      observations.add(matcher.observeCall(call, ReadSchema.TABLES, false));
    }
    return observations;
  }
}
