package dev.quorate.jdbc.servers.reads;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.KeyMatcher;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlCall;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Everyday statements depend on the writers of their rows, and not on those of other rows. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class ReadKeyTest {
  private static final List<String> TABLES =
      List.of("customer", "product", "purchase", "line", "gift");

  @Parameter Engine engine;
  private ScratchDatabase database;
  private KeyMatcher matcher;

  /** In every table, the row with the id 1 references only such rows, and likewise for 2. */
  @BeforeEach
  void createShop() throws Exception {
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE customer (id INT PRIMARY KEY, email VARCHAR(20) UNIQUE, amount INT)",
        "CREATE TABLE product (id INT PRIMARY KEY, sku VARCHAR(20) UNIQUE, amount INT)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, customer_id INT NOT NULL, state VARCHAR(9),"
            + " amount INT, FOREIGN KEY (customer_id) REFERENCES customer (id))",
        "CREATE INDEX purchase_state ON purchase (state)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT NOT NULL, product_id INT NOT NULL,"
            + " amount INT, FOREIGN KEY (purchase_id) REFERENCES purchase (id),"
            + " FOREIGN KEY (product_id) REFERENCES product (id), UNIQUE (purchase_id, product_id))",
        "CREATE TABLE gift (id INT PRIMARY KEY, amount INT, FOREIGN KEY (id) REFERENCES purchase (id))",
        "INSERT INTO customer VALUES (1, 'zoë', 0), (2, 'rené', 0)",
        "INSERT INTO product VALUES (1, 'a-1', 0), (2, 'b-2', 0)",
        "INSERT INTO purchase VALUES (1, 1, 'new', 0), (2, 2, 'paid', 0)",
        "INSERT INTO line VALUES (1, 1, 1, 0), (2, 2, 2, 0)",
        "INSERT INTO gift VALUES (1, 0), (2, 0)");
    matcher =
        new KeyMatcher(
            database,
            List.of(new Declarations.Counter("product", "amount", BigDecimal.ZERO)),
            "note");
  }

  @AfterEach
  void dropShop() throws Exception {
    matcher.close();
    database.close();
  }

  @Test
  void lookupsAreSelective() throws SQLException {
    assertSelective("customer", "select c1_0.id,c1_0.email from customer c1_0 where c1_0.id=?", 1);
    assertSelective("customer", "select * from customer where id = ?" + castToInteger(), "1");
    assertSelective("customer", "select * from customer where email = ?", "zoë");
    assertSelective("product", "select * from product WHERE ( sku = ? and amount >= 0 )", "a-1");
    assertSelective("product", "select * from product where id in (?, ?, 7)", 1, 9);
    assertSelective("product", "select * from product where sku = 'c' or id = 1");
    assertSelective("purchase", "select count(*) from purchase where customer_id = ?", 1);
    assertSelective("purchase", "select id from purchase where state = 'new' order by id limit 5");
    assertSelective(
        "line", "select * from line where (purchase_id, product_id) in ((1, 1), (2, 1), (1, 2))");
    if (engine == Engine.POSTGRESQL) {
      assertSelective(
          "product",
          "select * from product p1_0 where p1_0.id = any (?)",
          database.getConnection().createArrayOf("int4", new Integer[] {1, 9, null}));
      String merge =
          "merge into gift as t using %s on (t.id=s.id) when matched then update set amount=3";
      assertSelective("gift", merge.formatted("(select cast(? as bigint) id, 3 amount) as s"), 1);
      assertSelective("gift", merge.formatted("(values (?), (9)) s (id)"), 1);
      assertThat(listDependencies(observeCall(merge.formatted("line s")).keys()))
          .containsExactly("line 1", "line 2", "gift 1", "gift 2");
    }
  }

  @Test
  void joinsAreSelective() throws SQLException {
    assertSelective(
        "purchase customer",
        "select p.id,c.id,c.email from purchase p left join customer c on c.id=p.customer_id where p.id=?",
        1);
    assertSelective(
        "line purchase customer",
        "select l.id,p.id,c.id from line l join purchase p on p.id=l.purchase_id"
            + " join customer c on c.id=p.customer_id where l.product_id=1 order by l.id limit 5 offset 0");
    assertSelective(
        "purchase line product",
        "select distinct p.id,l.id,s.id,l.amount from purchase p left join (line l join product s on"
            + " s.id=l.product_id) on p.id=l.purchase_id where p.customer_id=1 order by l.amount");
    assertSelective(
        "purchase line",
        "select l.amount from purchase p join line l on p.id=l.purchase_id where p.id=1");
    assertSelective(
        "purchase gift",
        "select p.id,case when g.id is not null then 1 when p.id is not null then 0 end,g.amount"
            + " from purchase p left join gift g on p.id=g.id where p.customer_id=1");
    assertSelective(
        "line purchase gift",
        "select l.id,p.id,g.amount from line l left join (purchase p left join gift g on p.id=g.id)"
            + " on p.id=l.purchase_id where l.product_id=1");
    assertSelective(
        "purchase customer",
        "select p.id,p.customer_id from purchase p left join customer c on c.id=p.customer_id where c.email=?",
        "zoë");
    assertSelective(
        "purchase line",
        "SELECT p.*, l.id line_id FROM purchase p LEFT JOIN line l ON p.id = l.purchase_id WHERE p.state = 'new'");
  }

  /** Purchase 2 is not returned, but a write to its line could bring it into the result. */
  @Test
  void resultDoesNotLimitAJoinThatCanRemoveOrMoveRows() throws SQLException {
    String select = "select p.id, l.id from purchase p ";
    String join = "join line l on l.purchase_id = p.id ";
    String where = "where p.customer_id in (1, 2) ";
    List<SqlCall> calls = new ArrayList<>();
    for (String clauses :
        List.of(
            join + "and l.id + l.amount = 1 " + where,
            "left " + join + where + "and l.id + l.amount = 1",
            "left " + join + "join gift g on g.id = 1 and g.id = l.id + l.amount " + where,
            "left " + join + where + "order by l.id - l.amount limit 1",
            "left " + join + where + "order by p.id desc limit 1 offset 1",
            "left " + join + where + "group by p.id, l.id having sum(l.id + l.amount) = 1")) {
      calls.add(SqlCall.of(select + clauses));
    }
    calls.add(
        new SqlCall(select + "left " + join + where + "order by l.id - l.amount", List.of(), 1));
    for (SqlCall call : calls) {
      KeyMatcher.Observation observation = matcher.observeCall(call, TABLES, false);
      assertThat(observation.rows()).as("%s", call).containsExactly("1,1");
      assertThat(listDependencies(observation.keys())).as("%s", call).contains("line 2");
    }
  }

  @Test
  void resultDoesNotLimitAJoinWhoseAliasRemovesOrMovesRows() throws SQLException {
    String from = " from purchase p left join line l on l.purchase_id = p.id ";
    String where = "where p.customer_id in (1, 2)";
    List<String> queries = new ArrayList<>();
    if (engine != Engine.POSTGRESQL) {
      queries.add("select p.id, l.id as 'state'" + from + where + " order by state limit 1");
    }
    if (engine == Engine.SQLITE) {
      queries.add("select p.id, l.id as total" + from + where + " and total < 2");
      queries.add("select p.id, l.id 'total'" + from + where + " and total < 2");
      queries.add(
          "select p.id, l.id total" + from + "join gift g on g.id = 1 and total < 2 " + where);
      queries.add(
          "select p.id, (select max(id) from line l where l.purchase_id = p.id) total from purchase p "
              + where
              + " and total < 2");
    }
    for (String sql : queries) {
      KeyMatcher.Observation observation = observeCall(sql);
      assertThat(observation.rows()).as(sql).containsExactly("1,1");
      assertThat(listDependencies(observation.keys())).as(sql).contains("line 2");
    }
  }

  /** PostgreSQL and MySQL reject the column beside the aggregate. */
  @Test
  void resultDoesNotLimitAJoinThatASubqueryAggregates() throws SQLException {
    assumeTrue(engine == Engine.SQLITE || engine == Engine.MARIADB);
    for (String subquery :
        List.of(
            "select sum(l.id)",
            "select sum(l.id) from gift g where g.id = 1",
            "select sum(product_id) from gift where id = 1",
            "select (select 0 + sum(l.id))")) {
      String sql =
          "select p.id, (%s) from purchase p left join line l on l.purchase_id = p.id where p.customer_id in (1, 2)"
              .formatted(subquery);
      KeyMatcher.Observation observation = observeCall(sql);
      assertThat(observation.rows()).as(sql).hasSize(1);
      assertThat(listDependencies(observation.keys())).as(sql).contains("line 1", "line 2");
    }
  }

  @Test
  void stringIsANameWhereSqliteExpectsOne() throws SQLException {
    assumeTrue(engine == Engine.SQLITE);
    assertSelective("gift", "select amount from 'gift' where id = 1");
    assertSelective("gift", "select 'g'.'amount', 'line' from 'main'.'gift' as 'g' where g.id = 1");
    assertSelective(
        "gift purchase", "select 1 from (gift 'g', 'purchase') where g.id = 1 and state = 'new'");
    assertSelective(
        "gift purchase",
        "select 1 from gift g join 'purchase' p on p.state in ('new', 'line') where g.id = 1");
    assertSelective(
        "purchase", "select 1 from purchase where state is not distinct from 'line' and id = 1");
    database.execute("CREATE TABLE bonus (id INT PRIMARY KEY)");
    SqlCall insert = SqlCall.of("insert into 'bonus' values (1)");
    LockSet writer = matcher.observeCall(insert, List.of("bonus"), false).locks();
    assertThat(observeCall("select 1 in 'bonus'").dependsOn(writer)).isTrue();
  }

  @Test
  void subqueriesAreSelective() throws SQLException {
    assertSelective(
        "purchase line",
        "select p.id,(select sum(amount) from line l where l.purchase_id=p.id) from purchase p where p.customer_id=1");
    assertSelective(
        "purchase line",
        "select id from purchase p where id = 1 and not exists (select 1 from line where purchase_id = p.id)");
    assertSelective(
        "purchase gift",
        "with own as (select amount from purchase where id = 1) select * from own"
            + " union all select * from (select amount from gift where id = 1) derived");
    assertSelective(
        "line",
        "update purchase set amount = 1 + (select sum(amount) from line where purchase_id = purchase.id) where id = 1");
  }

  @Test
  void writeThatFindsEveryRowOfAUniqueKeyHasNoKeys() throws SQLException {
    assertThat(observeCall("update product set amount = 1 where sku = 'a-1'").keys().isEmpty())
        .isTrue();
    assertThat(observeCall("delete from gift where id in (1, 2)").keys().isEmpty()).isTrue();
    assertThat(matcher.planReads("insert into product values (3, 'c', 0)").isEmpty()).isTrue();
    assertSelective(
        "product", "update product set amount = amount - 1 where sku = 'a-1' and amount > 0");
  }

  @Test
  void constraintErrorDependsOnAttemptedValues() throws SQLException {
    assertSelective("product", "insert into product (id, sku) values (3, ?)", "a-1");
    assertSelective("product line", "delete from product where id = 1");
    KeyMatcher.Observation orphan = observeCall("insert into purchase values (3, 3, 'new', 0)");
    assertThat(orphan.dependsOn(observeCall("insert into customer values (3, 'c', 0)").locks()))
        .isTrue();
    assertThat(orphan.dependsOn(observeCall("insert into customer values (4, 'c', 0)").locks()))
        .isFalse();
  }

  @Test
  void skippedRowDependsOnTheRowThatItConflictsWith() throws SQLException {
    String sql =
        switch (engine) {
          case POSTGRESQL -> "insert into product values (1, 'b-2', 0) on conflict do nothing";
          case SQLITE -> "update or ignore product set sku = 'b-2' where id = 1";
          default -> "update ignore product set sku = 'b-2' where id = 1";
        };
    assertThat(listDependencies(observeCall(sql).keys())).contains("product 2");
  }

  @Test
  void scanAndViewDependOnTheirTablesAndHaveARemedy() throws SQLException {
    database.execute("CREATE VIEW sale AS SELECT l.id FROM line l JOIN gift g ON g.id = l.id");
    assertThat(listDependencies(observeCall("select * from sale where id = 1").keys()))
        .containsExactly("line 1", "line 2", "gift 1", "gift 2");
    ReadKeys scan = observeCall("select * from gift where amount > 5").keys();
    assertThat(listDependencies(scan)).containsExactly("gift 1", "gift 2");
    assertThat(scan.getRemedy()).contains("every undecided writer of", "gift");
  }

  @Test
  void onlyDdlThatCopiesRowsHasKeys() throws SQLException {
    assertThat(
            listDependencies(
                observeCall("create table copy as select * from gift where id = 1").keys()))
        .containsExactly("gift 1");
    assertThat(matcher.planReads("create view gifts as select * from gift").isEmpty()).isTrue();
  }

  @Test
  void readByIndexDependsOnWritersThatLackItsMarks() throws SQLException {
    LockSet oldWriter = observeCall("update gift set amount = 9 where id = 2").locks();
    database.execute("CREATE INDEX gift_amount ON gift (amount)");
    try (KeyMatcher current = new KeyMatcher(database, List.of())) {
      KeyMatcher.Observation read =
          current.observeCall(SqlCall.of("select * from gift where amount = 9"), TABLES, false);
      LockSet largeWriter = new LockSet();
      for (long id = 10_000; id >= 9; id--) {
        current
            .findTable("gift")
            .getMarkFormat()
            .addMarks(null, new Tuple(new Object[] {id, id}), largeWriter);
      }

      assertThat(read.keys().getRemedy()).isNull();
      assertThat(read.dependsOn(oldWriter)).isTrue();
      assertThat(read.dependsOn(largeWriter)).isTrue();
      assertThat(largeWriter.getMarks()).hasSizeLessThan(5_000);
    }
  }

  @Test
  void commentButNotLiteralExemptsStatement() throws SQLException {
    assertThat(matcher.planReads("select /* quorate:unvalidated */ * from gift").isEmpty())
        .isTrue();
    assertThat(matcher.planReads("select '/* quorate:unvalidated */' from gift").isEmpty())
        .isFalse();
  }

  @Test
  void writeToExcludedChildDependsOnExistenceOfItsParent() throws SQLException {
    database.execute(
        "CREATE TABLE note (customer_id INT, FOREIGN KEY (customer_id) REFERENCES customer (id))");
    assertThat(
            listDependencies(
                matcher.computeUncapturedWriteKeys(SqlCall.of("insert into note values (1)"))))
        .isEmpty();
    assertThat(
            KeyMatcher.matchesWriter(
                matcher
                    .computeUncapturedWriteKeys(SqlCall.of("insert into note values (3)"))
                    .getKeys(),
                observeCall("insert into customer values (3, 'c', 0)").locks()))
        .isTrue();
    assertThat(matcher.planReads("delete from note").hasUncapturedWrites()).isFalse();
  }

  @Test
  void debitMatchesOnlyDebitKeysOfItsRow() throws SQLException {
    Table product = matcher.findTable("product");
    LockSet debit = new LockSet();
    product
        .getMarkFormat()
        .addReservationMarks(product.createKeyImage(new Tuple(new Object[] {1L})), false, debit);
    for (String predicate : List.of("id = 1", "sku = 'a-1'", "amount > 0", "id = 2")) {
      ReadKeys keys = observeCall("select * from product where " + predicate).keys();
      assertThat(
              KeyMatcher.matchesWriter(
                  observeCall("select id from product where " + predicate).keys().getKeys(), debit))
          .isEqualTo(predicate.contains("amount"));
      assertThat(KeyMatcher.matchesWriter(keys.getKeys(), debit))
          .as(predicate)
          .isEqualTo(!predicate.equals("id = 2"));
    }
    assertThat(matcher.planReads("update product set amount = 3").getAssignedCounterTables())
        .containsExactly(product.getName());
    assertThat(
            matcher.planReads("update product set amount = amount - 3").getAssignedCounterTables())
        .isEmpty();
  }

  private String castToInteger() {
    return engine == Engine.POSTGRESQL ? "::int" : "";
  }

  /** Asserts that {@code sql} depends on row 1 of each of {@code tables}, and on no other row. */
  private void assertSelective(String tables, String sql, Object... values) throws SQLException {
    ReadKeys keys = observeCall(sql, values).keys();
    assertThat(listDependencies(keys))
        .as(sql)
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(tables.split(" ")).map(table -> table + " 1").toList());
    assertThat(keys.getRemedy()).as(sql).isNull();
  }

  /** Returns the table and the id of each row whose update {@code keys} match. */
  private List<String> listDependencies(ReadKeys keys) throws SQLException {
    List<String> rows = new ArrayList<>();
    for (String table : TABLES) {
      for (int id = 1; id <= 2; id++) {
        LockSet writer =
            observeCall("UPDATE " + table + " SET amount = 9 WHERE id = " + id).locks();
        if (KeyMatcher.matchesWriter(keys.getKeys(), writer)) {
          rows.add(table + " " + id);
        }
      }
    }
    return rows;
  }

  private KeyMatcher.Observation observeCall(String sql, Object... values) throws SQLException {
    return matcher.observeCall(SqlCall.of(sql, values), TABLES, false);
  }
}
