package dev.quorate.client.internal.participant;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.TransactionHeader;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownBranchCountTest {
  @Test
  void calleeCountsTheBranchesOfItsCallersAndOfTheirEarlierCallees() {
    TransactionContext caller =
        TransactionContext.fromHeader(new TransactionHeader(1, 1, Duration.ofMinutes(1)));
    CallReceipts.forContext(caller).recordPreparedBranch();
    try (OutgoingCall call = caller.beginCall()) {
      TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());
      CallReceipts.forContext(callee).recordPreparedBranch();
      call.recordReceipt(callee.createReceipt());
    }

    try (OutgoingCall call = caller.beginCall()) {
      TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());

      assertThat(CallReceipts.forContext(callee).countKnownBranches()).isEqualTo(2);
    }
  }
}
