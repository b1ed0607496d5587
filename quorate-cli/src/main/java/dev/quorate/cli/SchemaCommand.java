package dev.quorate.cli;

import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.io.PrintWriter;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Prints DDL for databases in which the service's account may not create tables. */
@Command(
    name = "schema",
    description = "Print the SQL that creates Quorate's tables in a service's database.")
final class SchemaCommand implements Runnable {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Parameters(
      paramLabel = "DIALECT",
      description = "One of: ${COMPLETION-CANDIDATES}.",
      completionCandidates = DialectNames.class)
  private String dialectName = "";

  @Option(names = "--prepared", description = "For prepared mode, on postgresql or mysql.")
  private boolean isPrepared;

  @Override
  public void run() {
    PrintWriter output = spec.commandLine().getOut();
    Set<String> statements =
        new LinkedHashSet<>(
            isPrepared
                ? PreparedDataSource.getSchemaStatements(dialectName)
                : QuorateSchema.getStatements(dialectName));
    statements.addAll(JdbcTccStore.getSchemaStatements(dialectName));
    statements.addAll(Outbox.getSchemaStatements(dialectName));
    for (String statement : statements) {
      // The mysql client splits its input at every semicolon, also inside a procedure.
      boolean needsDelimiter = dialectName.equals("mysql") && statement.contains(";");
      output.printf(needsDelimiter ? "DELIMITER //%n%s//%nDELIMITER ;%n%n" : "%s;%n%n", statement);
    }
    output.flush();
  }

  static final class DialectNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return QuorateSchema.getDialectNames().iterator();
    }
  }
}
