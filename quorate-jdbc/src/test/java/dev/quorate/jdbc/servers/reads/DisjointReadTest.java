package dev.quorate.jdbc.servers.reads;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.SqlCall;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads cost nothing beside an undecided writer of other rows. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
class DisjointReadTest extends EngineTest {
  @Test
  void queryAddsOneCheckAndNoWaitOrFailure() throws SQLException {
    database.execute(
        "CREATE TABLE customer (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, points INT)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, customer_id INT, cents INT,"
            + " FOREIGN KEY (customer_id) REFERENCES customer (id))",
        "INSERT INTO customer VALUES (1, 'ann', 0), (2, 'zoë', 0)",
        "INSERT INTO purchase VALUES (1, 1, 0), (2, 2, 0)");
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(
        writer,
        "UPDATE customer SET points = 5 WHERE id = 2",
        "INSERT INTO customer VALUES (3, 'rené', 0)",
        "UPDATE customer SET email = 'chloé' WHERE id = 3",
        "INSERT INTO purchase VALUES (3, 3, 0)",
        "DELETE FROM purchase WHERE id = 2");

    countRequests(); // Only the first update requests its marks separately.
    int requestCount =
        countRequests(
            SqlCall.of("select * from customer where email=?", "ann"),
            SqlCall.of("select * from purchase where id in (?,?)", 1, 9),
            SqlCall.of(
                "select p.id,c.id,c.email from purchase p left join customer c on c.id=p.customer_id where p.id=?",
                1),
            SqlCall.of(
                "select c.id,p.id from customer c left join purchase p on c.id=p.customer_id where c.email=?",
                "ann"));

    assertThat(requestCount).isEqualTo(countRequests() + 4);
    assertThat(
            countRequests(
                SqlCall.of("select * from purchase where id=? /* quorate:provisional */", 1)))
        .isEqualTo(countRequests());
    wrapped.rollBack(writer);
  }

  /** Commits {@code reads} and an update, and returns the number of acquires and checks. */
  private int countRequests(SqlCall... reads) throws SQLException {
    AtomicInteger requestCount = new AtomicInteger();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              requestCount.addAndGet(method.getName().matches("(acquire|check).*") ? 1 : 0);
              return invocation.call();
            });
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          for (SqlCall read : reads) {
            assertThat(read.execute(connection)).hasSize(1);
          }
          SqlCall.of("UPDATE purchase SET cents = cents + 1 WHERE id = 1").execute(connection);
          connection.commit();
        });
    transaction.commit();
    return requestCount.get();
  }
}
