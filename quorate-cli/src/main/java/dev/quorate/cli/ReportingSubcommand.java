package dev.quorate.cli;

import dev.quorate.server.admin.AdminCodec;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** A command that prints its result for people or, with {@code --json}, for programs. */
abstract class ReportingSubcommand extends Subcommand {
  private static final Pattern NON_PRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  @Option(names = "--json", description = "Print one JSON value.")
  private boolean printsJson;

  /** Prints {@code result} as JSON if that was asked for, and otherwise runs {@code printText}. */
  final void printResult(Object result, Runnable printText) {
    if (printsJson) {
      getOutput().println(AdminCodec.formatJson(result));
    } else {
      printText.run();
    }
    getOutput().flush();
  }

  /** Prints a line for people at once, and nothing if JSON was asked for. */
  final void printProgress(String line) {
    if (!printsJson) {
      getOutput().println(line);
      getOutput().flush();
    }
  }

  /** Text from services must not control the terminal. */
  static String sanitizeText(String text) {
    return NON_PRINTABLE.matcher(text).replaceAll(" ");
  }

  final <T> void printTable(List<T> items, Function<T, List<?>> cells, String... headings) {
    TextTable table = new TextTable(headings);
    for (T item : items) {
      table.addRow(
          cells.apply(item).stream().map(cell -> sanitizeText(String.valueOf(cell))).toArray());
    }
    table.printRows(getOutput());
  }
}
