package dev.quorate.jdbc.servers.declarations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a declaration or the schema lets an undo leave a later time, and never a column's name. */
@EnumSource(names = "POSTGRESQL")
final class ModificationTimeTest extends EngineTest {
  private static final String DEBIT_FORMAT =
      "UPDATE %s SET quantity = quantity - 1, updated_at = '2021-01-01' WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("wallet", "quantity", 0)
        .addReservableColumn("declared", "quantity", 0)
        .addModificationTime("DECLARED", "Updated_At");
  }

  @Test
  void undoOfDebitRestoresUndeclaredTime() throws SQLException {
    createTable("wallet");
    String debit = DEBIT_FORMAT.formatted("wallet");

    wrapped.assertUndone("wallet", debit);
    wrapped.assertWaits(debit, debit);
  }

  @Test
  void debitsThatAssignDeclaredTimeAreConcurrent() throws SQLException {
    createTable("declared");
    String debit = DEBIT_FORMAT.formatted("declared");

    wrapped.assertDoesNotWait(debit, debit);

    assertRestoredWithLaterTime("declared");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true | NEW.updated_at = now(); RETURN NEW;
          true | NEW.updated_at := timezone('utc'::text, now()); RETURN NEW;
          true | NEW.updated_at = (CURRENT_TIMESTAMP(3) AT TIME ZONE 'UTC'); RETURN NEW;
          OLD.* IS DISTINCT FROM NEW.* | NEW.updated_at = clock_timestamp(); RETURN NEW;
          NEW.quantity <> OLD.quantity | NEW.updated_at = now(); RETURN NEW;
          true | IF row(NEW.*) IS DISTINCT FROM row(OLD.*) THEN NEW.updated_at = now(); RETURN NEW; ELSE RETURN OLD; END IF;
          true | IF (NEW IS DISTINCT FROM OLD AND NEW.quantity IS DISTINCT FROM OLD.quantity) THEN NEW.updated_at := now(); END IF; RETURN NEW;
          true | IF NEW IS NOT DISTINCT FROM OLD THEN RETURN NEW; END IF; NEW.updated_at = now(); RETURN NEW;
          true | IF TG_OP = 'INSERT' THEN NULL; ELSIF TG_OP = 'UPDATE' THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | NEW.updated_at = GREATEST(now(), OLD.updated_at + interval '1 microsecond'); RETURN NEW;
          true | NEW.updated_at = CASE WHEN NEW IS DISTINCT FROM OLD THEN now() ELSE OLD.updated_at END; RETURN NEW;
          true | NEW.updated_at = (CASE WHEN TG_OP = 'UPDATE' AND OLD.updated_at >= now() THEN OLD.updated_at + interval '1 millisecond' ELSE now() END); RETURN NEW;
          true | NEW.updated_at = CURRENT_DATE; RETURN NEW;
          true | SELECT now() INTO NEW.updated_at; RETURN NEW;
          true | IF TG_OP <> 'INSERT' THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF TG_OP = 'INSERT' OR NEW *<> OLD THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF NEW.updated_at <= OLD.updated_at THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF NEW IS NOT DISTINCT FROM OLD THEN RETURN OLD; END IF; NEW.updated_at = now(); RETURN NEW;
          true | IF NEW IS DISTINCT FROM OLD THEN NEW.updated_at = now(); RETURN NEW; END IF; RETURN OLD;
          true | DECLARE _new record; BEGIN _new := NEW; _new."updated_at" = NOW(); RETURN _new; END;
          true | IF TG_OP IN ('INSERT', 'UPDATE') THEN NEW.updated_at = now(); END IF; RETURN NEW;
          """)
  void triggerThatAssignsTheClockIsADeclaration(String condition, String statements)
      throws SQLException {
    createTable("item");
    createTrigger("item", condition, statements);

    rollBackUpdate("item");

    assertRestoredWithLaterTime("item");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IF NEW.updated_at IS NULL OR NEW.updated_at = OLD.updated_at THEN NEW.updated_at = now(); END IF;",
        "IF NEW IS DISTINCT FROM OLD AND (NEW.updated_at IS NULL OR NEW.updated_at = OLD.updated_at) THEN NEW.updated_at = now(); END IF;",
        "NEW.updated_at = COALESCE(NULLIF(NEW.updated_at, OLD.updated_at), now());"
      })
  void timeIsRestoredIfTheTriggerKeepsAnAssignedOne(String statement) throws SQLException {
    createTable("item");
    createTrigger("item", "true", statement + " RETURN NEW;");

    wrapped.assertUndone("item", "UPDATE item SET quantity = 0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          true | NEW.updated_at = now() + interval '1 day'; RETURN NEW;
          true | NEW.updated_at = GREATEST(now(), OLD.updated_at + interval '30 days'); RETURN NEW;
          true | NEW.updated_at = CASE WHEN NEW.quantity > 0 THEN now() ELSE NEW.updated_at END; RETURN NEW;
          NEW.quantity > 0 | NEW.updated_at = now(); RETURN NEW;
          true | IF NEW.quantity > OLD.quantity THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF NEW.quantity <> NEW.id THEN NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF NEW.quantity = 0 THEN NULL; ELSE NEW.updated_at = now(); END IF; RETURN NEW;
          true | IF NEW.quantity = 0 THEN RETURN NEW; END IF; NEW.updated_at = now(); RETURN NEW;
          """)
  void otherTriggerNeedsADeclaration(String condition, String statements) throws SQLException {
    createTable("item");
    createTrigger("item", condition, statements);
    createTable("declared");
    createTrigger("declared", condition, statements);

    wrapped.assertRefused("item", "UPDATE item SET quantity = 0", "addModificationTime");

    rollBackUpdate("declared");
    assertRestoredWithLaterTime("declared");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IF NEW IS DISTINCT FROM OLD THEN RETURN OLD; END IF; RETURN NEW;",
        "IF NEW IS DISTINCT FROM OLD THEN NEW.updated_at = now(); END IF; RETURN OLD;",
        "IF NEW <> OLD THEN IF NEW.quantity = 0 THEN RETURN NEW; END IF; RETURN OLD; END IF; RETURN NEW;",
        "IF NEW <> OLD THEN IF NEW.quantity = 0 THEN RETURN NEW; ELSE RETURN OLD; END IF; END IF;"
      })
  void triggerThatMayDiscardAChangeIsRefused(String statements) throws SQLException {
    createTable("item");
    createTrigger("item", "true", statements);

    wrapped.assertRefused("item", "UPDATE item SET quantity = 0", "not declared safe");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "IF NEW.updated_at IS NULL THEN NEW.updated_at = now(); END IF;",
        "NEW.updated_at = COALESCE(NEW.updated_at, now());",
        "NEW.created_at = now();"
      })
  void timeOfAnEventNeedsADeclaration(String statement) throws SQLException {
    createTable("item");
    database.execute("ALTER TABLE item ADD created_at TIMESTAMP");
    createTrigger("item", "true", statement + " RETURN NEW;");

    wrapped.assertRefused("item", "UPDATE item SET quantity = 0", "addModificationTime");
  }

  private void rollBackUpdate(String table) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE " + table + " SET quantity = 0");
    wrapped.rollBack(transaction);
  }

  private void assertRestoredWithLaterTime(String table) throws SQLException {
    assertThat(
            database.queryRows(
                "SELECT quantity FROM " + table + " WHERE updated_at > '2020-01-01'"))
        .containsExactly("10");
  }

  private void createTable(String table) throws SQLException {
    database.execute(
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, quantity INT, updated_at TIMESTAMP)",
        "INSERT INTO " + table + " VALUES (1, 10, '2020-01-01')");
  }

  private void createTrigger(String table, String condition, String statements)
      throws SQLException {
    database.execute(
        "CREATE OR REPLACE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "
            + statements
            + " END$$",
        "CREATE TRIGGER set_time BEFORE UPDATE ON %s FOR EACH ROW %s EXECUTE FUNCTION set_time()"
            .formatted(table, condition.equals("true") ? "" : "WHEN (" + condition + ")"));
  }
}
