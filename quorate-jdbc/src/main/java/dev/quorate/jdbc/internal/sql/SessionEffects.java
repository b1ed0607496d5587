package dev.quorate.jdbc.internal.sql;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * What a statement does to its session that a rollback does not revert.
 *
 * @param changesSessionLock whether it takes or releases a lock that counts its holds
 * @param readVariables the user variables whose values it uses, in lower case
 */
public record SessionEffects(
    boolean changesSessionLock, Set<String> readVariables, Set<String> assignedVariables) {
  public static final SessionEffects NONE = new SessionEffects(false, Set.of(), Set.of());

  private static final Pattern SESSION_LOCK_FUNCTION =
      Pattern.compile("get_lock|release_(?:lock|all_locks)|pg_(?:try_)?advisory_(?:un)?lock.*");

  static SessionEffects findEffects(Tokens tokens, List<String> functionNames) {
    Set<String> read = new HashSet<>();
    Set<String> assigned = new HashSet<>();
    boolean isTargetList = false;
    for (int index = 0; index + 1 < tokens.size(); index++) {
      if (tokens.isSymbol(index, "@")
          && !tokens.isSymbol(index - 1, "@")
          && !tokens.isSymbol(index + 1, "@")) {
        isTargetList =
            tokens.isKeyword(index - 1, "INTO")
                || (isTargetList
                    && tokens.isSymbol(index - 1, ",")
                    && tokens.isSymbol(index - 3, "@"));
        boolean isSetTarget =
            tokens.isKeyword(0, "SET")
                && (index == 1 || tokens.isSymbol(index - 1, ","))
                && tokens.isSymbol(index + 2, "=");
        boolean isAssigned =
            isTargetList
                || isSetTarget
                || (tokens.isSymbol(index + 2, ":") && tokens.isSymbol(index + 3, "="));
        (isAssigned ? assigned : read)
            .add(tokens.getToken(index + 1).text().toLowerCase(Locale.ROOT));
      }
    }
    return new SessionEffects(
        functionNames.stream().anyMatch(SESSION_LOCK_FUNCTION.asMatchPredicate()),
        Set.copyOf(read),
        Set.copyOf(assigned));
  }
}
