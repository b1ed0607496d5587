package dev.quorate.coordinator.leader.channel;

import com.google.protobuf.CodedOutputStream;
import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import org.jspecify.annotations.Nullable;

/**
 * The last 64 deliveries of one group's latest term that this leader has appended, and its answers
 * to them. Any other delivery counts as new, which is safe because its commands are idempotent.
 */
final class RecentDeliveries {
  private long term;
  private long lastSequence;

  /** Bit {@code n} stands for the sequence {@code lastSequence - n}. */
  private long appendedMask;

  private long answeredMask;

  /** By sequence, the answers that have more than the delivery's term and sequence. */
  private @Nullable Acknowledgement @Nullable [] detailedAnswers;

  /** Records that {@code delivery} is appended, and returns false if it was before. */
  boolean tryAddDelivery(Delivery delivery) {
    if (delivery.getSourceTerm() > term) {
      term = delivery.getSourceTerm();
      lastSequence = delivery.getSequence();
      appendedMask = 0;
      answeredMask = 0;
    } else if (delivery.getSourceTerm() == term && delivery.getSequence() > lastSequence) {
      long distance = delivery.getSequence() - lastSequence;
      lastSequence = delivery.getSequence();
      appendedMask = distance < Long.SIZE ? appendedMask << distance : 0;
      answeredMask = distance < Long.SIZE ? answeredMask << distance : 0;
    }
    long bit = computeBit(delivery);
    boolean isNew = (appendedMask & bit) == 0;
    appendedMask |= bit;
    return isNew;
  }

  void recordAnswer(Delivery delivery, Acknowledgement answer) {
    long bit = computeBit(delivery);
    answeredMask |= bit;
    if (bit != 0 && hasDetails(answer)) {
      if (detailedAnswers == null) {
        detailedAnswers = new Acknowledgement[Long.SIZE];
      }
      detailedAnswers[Math.floorMod(delivery.getSequence(), Long.SIZE)] = answer;
    }
  }

  /** Returns null until {@code delivery} is applied. */
  @Nullable Acknowledgement findAnswer(Delivery delivery) {
    if ((answeredMask & computeBit(delivery)) == 0) {
      return null;
    }
    if (detailedAnswers != null
        && detailedAnswers[Math.floorMod(delivery.getSequence(), Long.SIZE)]
            instanceof Acknowledgement answer
        && answer.getDeliveryTerm() == term
        && answer.getDeliverySequence() == delivery.getSequence()) {
      return answer;
    }
    return createPlainAnswer(term, delivery.getSequence());
  }

  /** Returns 0 if {@code delivery} is not among the recent ones. */
  private long computeBit(Delivery delivery) {
    long distance = lastSequence - delivery.getSequence();
    return delivery.getSourceTerm() == term && distance >= 0 && distance < Long.SIZE
        ? 1L << distance
        : 0;
  }

  /** Compares sizes, so that it covers every field. The sender computes the size anyway. */
  private static boolean hasDetails(Acknowledgement answer) {
    return answer.getSerializedSize()
        > computeFieldBytes(Acknowledgement.DELIVERY_TERM_FIELD_NUMBER, answer.getDeliveryTerm())
            + computeFieldBytes(
                Acknowledgement.DELIVERY_SEQUENCE_FIELD_NUMBER, answer.getDeliverySequence());
  }

  private static int computeFieldBytes(int fieldNumber, long value) {
    return value == 0 ? 0 : CodedOutputStream.computeUInt64Size(fieldNumber, value);
  }

  private static Acknowledgement createPlainAnswer(long term, long sequence) {
    return Acknowledgement.newBuilder().setDeliveryTerm(term).setDeliverySequence(sequence).build();
  }
}
