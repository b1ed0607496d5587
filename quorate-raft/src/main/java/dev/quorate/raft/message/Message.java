package dev.quorate.raft.message;

/**
 * A message between two replicas of a group.
 *
 * @param senderIncarnation identifies the sender's durable state; it changes when state is lost
 * @param epoch the term of the last forced recovery, or 0. Logs of different epochs are unrelated.
 * @param confirmedEpoch the latest epoch of the sender's log that has had a second voter, or that
 *     had served when it met a conflicting one. The sender's epoch cannot supersede a log with a
 *     higher one.
 * @param term the sender's current term
 * @param recipientAcknowledgement what the sender remembers of the recipient, which compares it
 *     with its own state to detect an outdated disk
 */
public record Message(
    int groupId,
    int senderNodeId,
    int recipientNodeId,
    long senderIncarnation,
    long epoch,
    long confirmedEpoch,
    long term,
    Acknowledgement recipientAcknowledgement,
    MessageBody body) {

  /**
   * Returns whether a node that has no replica of the group should open an empty one for this
   * message. It drops all other messages for that group.
   */
  public boolean isInvitation() {
    return body instanceof MessageBody.AppendRequest;
  }
}
