package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** The refresh that another thread runs before the cached definitions expire. */
@ParameterizedClass
@EnumSource(names = {"POSTGRESQL", "MARIADB"})
class DefinitionRefreshTest {
  private static final SessionSupplier NO_SESSION =
      () -> {
        throw new AssertionError("The statement has needed a connection");
      };

  @Parameter Engine engine;

  private ScratchDatabase database;
  private Session session;
  private Catalog catalog;
  private String namespace;

  @BeforeEach
  void loadDefinition() throws Exception {
    database = new ScratchDatabase(engine);
    database.execute("CREATE TABLE stock (id INT PRIMARY KEY)");
    Dialect dialect =
        Dialects.findProvider(database.getConnection().getMetaData())
            .createDialect(database.getConnection());
    session =
        new SessionSource(database.createDataSource(""), dialect, Duration.ofMinutes(1))
            .openSession();
    catalog =
        new Catalog(
            dialect, new Declarations(List.of(), List.of(), List.of(), List.of(), List.of(), null));
    namespace = dialect.readNamespace(session.getConnection());
    findStock(() -> session);
    catalog.refreshSchema(session);
  }

  @AfterEach
  void closeDatabase() throws Exception {
    session.close();
    database.close();
  }

  @Test
  void statementNeedsNoConnectionForARefreshedDefinition() throws Exception {
    findStock(NO_SESSION);
    database.execute("ALTER TABLE stock ADD quantity INT");

    catalog.refreshSchema(session);

    assertThat(findStock(NO_SESSION).getMetadata().columns()).hasSize(2);
  }

  @Test
  void onlyPostgresqlKeepsAnUnchangedSchemaUntilAPrivilegeChanges() throws Exception {
    Schema schema = catalog.getSchema();
    findStock(NO_SESSION);

    catalog.refreshSchema(session);

    assertThat(catalog.getSchema().equals(schema)).isEqualTo(engine == Engine.POSTGRESQL);
    if (engine == Engine.POSTGRESQL) {
      database.execute("GRANT SELECT ON stock TO PUBLIC");
      catalog.refreshSchema(session);
      assertThat(catalog.getSchema()).isNotSameAs(schema);
    }
  }

  private Table findStock(SessionSupplier sessions) throws SQLException {
    Schema schema = catalog.getSchema();
    TableName name =
        schema.resolveName(sessions, namespace, null, new Identifier("stock", false)).orElseThrow();
    return schema.findTable(sessions, name).orElseThrow();
  }
}
