package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.undo.SchemaOwners;
import java.sql.SQLException;
import java.util.List;

/** Proves that no other resource has written a second schema which a statement has used. */
public final class SchemaClaimCheck {
  private SchemaClaimCheck() {}

  /**
   * Follows a statement that has used {@code schemas}, before its result or its constraint error is
   * used, and before its write commits.
   *
   * @param mayBeAborted whether an error may have aborted the database transaction
   */
  public static void verifyClaims(
      Participant participant, SessionHolder holder, List<String> schemas, boolean mayBeAborted)
      throws SQLException {
    SchemaOwners owners = participant.schemaOwners();
    for (String schema : schemas) {
      String claim =
          owners.hasLease(schema)
              ? null
              : participant.catalog().getSchema().getAgreement().isReplica()
                  ? owners.tryRenewLease(schema, participant.outsideReader())
                  : owners.renewLease(
                      schema, ExclusionLease.selectServerReader(participant, holder, mayBeAborted));
      if (claim != null) {
        participant.catalog().invalidateSchema();
        throw SqlErrors.createSerializationFailure(
            "schema %s was claimed after its statement was planned: %s".formatted(schema, claim),
            null);
      }
    }
  }
}
