package dev.quorate.testkit.load;

import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.ParticipantSettings;
import org.jspecify.annotations.Nullable;

/** Selects the resource that a begin names, as an application that knows its hot rows does. */
record HotResources(Catalog catalog, ParticipantSettings participants) {
  /** Returns the database of the first hot row that {@code plan} locks exclusively, or null. */
  @Nullable ResourceName findResource(TransactionPlan plan) {
    if (plan.isHot()) {
      for (TransactionPlan.PlannedBranch branch : plan.branches()) {
        if (branch.isHot() && !participants.takesReservations(branch.write())) {
          return catalog.getDatabase(branch.write().databaseIndex()).name();
        }
      }
    }
    return null;
  }
}
