package dev.quorate.cli;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rows of text in aligned columns. */
public final class TextTable {
  private static final int COLUMN_GAP = 2;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headings) {
    columnWidths = new int[headings.length];
    addRow((Object[]) headings);
  }

  public void addRow(Object... cells) {
    List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
    Arrays.setAll(columnWidths, column -> Math.max(columnWidths[column], row.get(column).length()));
    rows.add(row);
  }

  public void printRows(PrintWriter output) {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        line.append(row.get(column))
            .repeat(' ', columnWidths[column] - row.get(column).length() + COLUMN_GAP);
      }
      output.println(line.toString().stripTrailing());
    }
  }
}
