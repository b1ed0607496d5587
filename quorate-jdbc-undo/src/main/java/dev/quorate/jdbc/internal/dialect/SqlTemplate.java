package dev.quorate.jdbc.internal.dialect;

/** SQL text in which each {@code {}} stands for one and the same expression. */
public record SqlTemplate(String text) {
  public static final SqlTemplate IDENTITY = new SqlTemplate("{}");

  public String formatSql(String expression) {
    return text.replace("{}", expression);
  }
}
