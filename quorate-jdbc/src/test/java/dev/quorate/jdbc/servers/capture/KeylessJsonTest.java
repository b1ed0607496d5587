package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class KeylessJsonTest extends EngineTest {
  @Test
  void undoDistinguishesTheTypesOfJsonNumbers() throws Exception {
    assumeTrue(engine.isMysql(), "Only MySQL stores the type of a JSON number");
    database.execute(
        "CREATE TABLE note (content JSON)", "INSERT INTO note VALUES (JSON_ARRAY(1.5))");

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO note VALUES ('[1.5]')");
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT JSON_TYPE(content->'$[0]') FROM note"))
        .containsExactly("DECIMAL");
    wrapped.assertUndone("note", "INSERT INTO note VALUES (JSON_ARRAY(REPEAT('x', 3000000)))");
  }
}
