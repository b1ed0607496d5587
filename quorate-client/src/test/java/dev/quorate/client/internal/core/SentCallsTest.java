package dev.quorate.client.internal.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SentCallsTest {
  private static final int STEP_COUNT = 4_000;

  @Property(seed = "1", tries = 50)
  void callsAreFoundByIdAndListedInOrderWhileTheTableGrowsAndShrinks(@ForAll long seed) {
    Random random = new Random(seed);
    SentCalls calls = new SentCalls();
    List<Call> expectedCalls = new ArrayList<>();
    for (int step = 0; step < STEP_COUNT; step++) {
      double addProbability = step / 500 % 2 == 0 ? 0.8 : 0.2;
      if (expectedCalls.size() < 3 || random.nextDouble() < addProbability) {
        Call call = createCall();
        calls.addCall(call);
        expectedCalls.add(call);
      } else {
        Call call = expectedCalls.remove(random.nextInt(expectedCalls.size()));
        assertThat(calls.removeCall(call.getRequestId())).isSameAs(call);
      }
      calls.shrinkSlots();
    }

    assertThat(calls.getCallCount()).isEqualTo(expectedCalls.size());
    assertThat(calls.removeCalls(call -> true)).isEqualTo(expectedCalls);
  }

  @Test
  void lateReplyDoesNotMatchTheCallThatReusesItsSlot() {
    SentCalls calls = new SentCalls();
    long expiredRequestId = calls.addCall(createCall());
    calls.removeCall(expiredRequestId);
    for (int count = 0; count < STEP_COUNT; count++) {
      long requestId = calls.addCall(createCall());
      assertThat(calls.removeCall(expiredRequestId)).isNull();
      assertThat(calls.removeCall(requestId)).isNotNull();
    }
  }

  private static Call createCall() {
    return new OutcomeCall(1, Call.NO_TIMEOUT);
  }
}
