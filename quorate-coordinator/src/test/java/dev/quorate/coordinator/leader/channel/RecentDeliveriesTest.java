package dev.quorate.coordinator.leader.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import org.junit.jupiter.api.Test;

class RecentDeliveriesTest {
  private final RecentDeliveries recent = new RecentDeliveries();

  @Test
  void repeatedDeliveryGetsItsOwnAnswerOnceApplied() {
    Acknowledgement refusal = createAnswer(1, 0).addRefusedEnlistmentIndexes(0).build();
    for (long sequence : new long[] {0, 2, 1}) {
      assertThat(recent.tryAddDelivery(createDelivery(1, sequence))).isTrue();
    }
    recent.recordAnswer(createDelivery(1, 0), refusal);
    recent.recordAnswer(createDelivery(1, 2), createAnswer(1, 2).build());
    assertThat(recent.tryAddDelivery(createDelivery(1, 63))).isTrue();

    assertThat(recent.tryAddDelivery(createDelivery(1, 0))).isFalse();
    assertThat(recent.tryAddDelivery(createDelivery(1, 1))).isFalse();
    assertThat(recent.findAnswer(createDelivery(1, 0))).isEqualTo(refusal);
    assertThat(recent.findAnswer(createDelivery(1, 1))).isNull();
    assertThat(recent.findAnswer(createDelivery(1, 2))).isEqualTo(createAnswer(1, 2).build());
  }

  @Test
  void laterSequenceOrTermInheritsNoAnswer() {
    recent.tryAddDelivery(createDelivery(1, 0));
    recent.recordAnswer(createDelivery(1, 0), createAnswer(1, 0).addLateVoteIndexes(0).build());

    for (Delivery later : new Delivery[] {createDelivery(1, 64), createDelivery(2, 0)}) {
      Acknowledgement answer = createAnswer(later.getSourceTerm(), later.getSequence()).build();
      assertThat(recent.tryAddDelivery(later)).isTrue();
      assertThat(recent.findAnswer(later)).isNull();
      recent.recordAnswer(later, answer);
      assertThat(recent.findAnswer(later)).isEqualTo(answer);
      assertThat(recent.tryAddDelivery(createDelivery(1, 0))).isTrue();
      assertThat(recent.findAnswer(createDelivery(1, 0))).isNull();
    }
  }

  private static Delivery createDelivery(long term, long sequence) {
    return Delivery.newBuilder().setSourceTerm(term).setSequence(sequence).build();
  }

  private static Acknowledgement.Builder createAnswer(long term, long sequence) {
    return Acknowledgement.newBuilder().setDeliveryTerm(term).setDeliverySequence(sequence);
  }
}
