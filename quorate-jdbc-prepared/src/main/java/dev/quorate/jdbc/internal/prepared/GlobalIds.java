package dev.quorate.jdbc.internal.prepared;

import dev.quorate.protocol.Digests;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The identifiers of one resource's prepared transactions. They omit the branch id, since a
 * transaction has one branch in the resource, and only a member of an undecided transaction is ever
 * prepared. They fit MySQL's 64 bytes.
 */
record GlobalIds(String prefix, long resourceHash) {
  private static final Pattern TRANSACTION_ID = Pattern.compile("[0-9a-f]{16}");

  static GlobalIds forResource(String clusterId, String resourceName) {
    long hash = Digests.computeHash(clusterId + "/" + resourceName);
    return new GlobalIds("quorate:" + HexFormat.of().toHexDigits(hash) + ":", hash);
  }

  /** Returns the identifier as an SQL literal. */
  String formatLiteral(long transactionId) {
    return "'" + prefix + HexFormat.of().toHexDigits(transactionId) + "'";
  }

  /** Returns null if {@code globalId} belongs to another resource or another program. */
  @Nullable Long findTransactionId(String globalId) {
    return globalId.startsWith(prefix)
            && TRANSACTION_ID.matcher(globalId.substring(prefix.length())).matches()
        ? HexFormat.fromHexDigitsToLong(globalId.substring(prefix.length()))
        : null;
  }
}
