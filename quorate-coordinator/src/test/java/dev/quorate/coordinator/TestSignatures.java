package dev.quorate.coordinator;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.leader.session.TransactionSigner;
import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RequestBatch;
import java.util.function.IntFunction;

/** Signs a test's requests with the keys of the groups, also for ids that no begin has issued. */
record TestSignatures(int groupCount, IntFunction<GroupCoordinator> coordinators) {
  RequestBatch signRequests(RequestBatch.Builder batch) {
    for (var request : batch.getAcquiresBuilderList()) {
      request.setTransactionSignature(computeSignature(request.getTransactionId()));
    }
    for (var request : batch.getVotesBuilderList()) {
      request.setTransactionSignature(computeSignature(request.getTransactionId()));
    }
    for (var request : batch.getDecidesBuilderList()) {
      request.setTransactionSignature(computeSignature(request.getTransactionId()));
    }
    for (var request : batch.getLockChecksBuilderList()) {
      request.setTransactionSignature(computeSignature(request.getTransactionId()));
    }
    for (var request : batch.getPhaseTwoWaitsBuilderList()) {
      request.setTransactionSignature(computeSignature(request.getTransactionId()));
    }
    return batch.build();
  }

  private long computeSignature(long transactionId) {
    int groupId = TransactionIds.getGroupId(transactionId);
    ByteString key =
        groupId < groupCount
            ? coordinators.apply(groupId).getState().getTermHistory().getSigningKey()
            : ByteString.EMPTY;
    return key.isEmpty()
        ? 0
        : new TransactionSigner(key).computeSignature(transactionId, FormatVersions.LATEST);
  }
}
