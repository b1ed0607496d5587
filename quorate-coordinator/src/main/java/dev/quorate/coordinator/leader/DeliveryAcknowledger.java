package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.SyncResult;
import dev.quorate.coordinator.state.DeliveryObserver;

/** Answers other groups' deliveries as they are applied, and so only through the log (R1). */
final class DeliveryAcknowledger implements DeliveryObserver {
  private final GroupChannels channels;
  private Acknowledgement.Builder acknowledgement = Acknowledgement.newBuilder();

  DeliveryAcknowledger(GroupChannels channels) {
    this.channels = channels;
  }

  @Override
  public void onSyncNotAccepted(int syncIndex, SyncResult result) {
    if (result == SyncResult.NOT_MEMBER) {
      acknowledgement.addNonMemberSyncIndexes(syncIndex);
    } else if (result == SyncResult.OVER_LIMIT) {
      acknowledgement.addOverLimitSyncIndexes(syncIndex);
    } else {
      acknowledgement.addRefusedSyncIndexes(syncIndex);
    }
  }

  @Override
  public void onLateVote(int voteIndex) {
    acknowledgement.addLateVoteIndexes(voteIndex);
  }

  @Override
  public void onDeliveryApplied(Delivery delivery) {
    acknowledgement
        .setDeliveryTerm(delivery.getSourceTerm())
        .setDeliverySequence(delivery.getSequence());
    channels
        .get(delivery.getSourceGroupId())
        .sendAcknowledgement(delivery, acknowledgement.build());
    acknowledgement = Acknowledgement.newBuilder();
  }
}
