package dev.quorate.client;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import java.util.List;

/**
 * The transaction has committed, but a database in prepared mode has not applied it within the
 * request timeout, so a query there can still return the old rows. Repeat the call to wait longer.
 * It extends {@link OutcomeUnknownException}, whose handlers neither repeat the business action nor
 * report a rollback.
 */
public final class CommitNotVisibleException extends OutcomeUnknownException {
  private static final long serialVersionUID = 1;

  public CommitNotVisibleException(long transactionId, List<ResourceName> resources) {
    super(
        transactionId,
        "Transaction %s has committed, but not all of the resources %s have applied it within the request timeout. Its writes there become visible later"
            .formatted(TransactionIds.format(transactionId), resources));
  }
}
