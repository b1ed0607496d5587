package dev.quorate.coordinator.leader;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.format.GroupMessage;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.leader.session.TransactionSigner;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Status;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets a request act for a transaction only with the signature of its begin reply (R14).
 *
 * <p>Each group signs with a key from its own log, and leaders exchange the keys after an election.
 * Requests that arrive before the key are deferred in order, so a vote never overtakes its acquire.
 */
final class TransactionAuthority {
  /** A parsed key or mark takes several times its encoded size. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 24;

  private final LeaderContext context;
  private @Nullable TransactionSigner[] signersByGroupId;
  private final Map<Integer, Queue<DeferredRequest>> deferredByGroupId = new TreeMap<>();
  private long deferredBytes;
  private long nextKeyRequestMs;
  private boolean isOwnKeySent;

  private record DeferredRequest(ClientSession session, long sizeBytes, Runnable verifier) {}

  /** The accessors of one kind of request. */
  record SignedFields<T>(
      ToLongFunction<T> requestId, ToLongFunction<T> transactionId, ToLongFunction<T> signature) {}

  TransactionAuthority(LeaderContext context, TransactionSigner ownSigner) {
    this.context = context;
    signersByGroupId = new TransactionSigner[context.groupCount];
    signersByGroupId[context.groupId] = ownSigner;
    for (int groupId = 0; groupId < context.groupCount; groupId++) {
      requestKey(groupId);
    }
  }

  /** Returns a handler that passes only validly signed requests to {@code handler}. */
  <T extends MessageLite> BiConsumer<ClientSession, T> requireSignature(
      SignedFields<T> fields, BiConsumer<ClientSession, T> handler) {
    return (session, message) -> verifyRequest(session, message, fields, handler);
  }

  void handleGroupMessage(GroupMessage message) {
    int groupId = message.getSourceGroupId();
    if (message.getRequestsSigningKey()) {
      sendKey(groupId);
    }
    if (!message.getSigningKey().isEmpty() && groupId != context.groupId) {
      ensureCapacity(groupId);
      signersByGroupId[groupId] = new TransactionSigner(message.getSigningKey());
      if (deferredByGroupId.remove(groupId) instanceof Queue<DeferredRequest> requests) {
        for (DeferredRequest request : requests) {
          addDeferredBytes(-request.sizeBytes());
          if (!request.session().isClosed()) {
            request.verifier().run();
          }
        }
      }
    }
  }

  void flush() {
    if (!isOwnKeySent && !getCommittedKey().isEmpty()) {
      isOwnKeySent = true;
      for (int groupId = 0; groupId < context.groupCount; groupId++) {
        sendKey(groupId);
      }
    }
    if (!deferredByGroupId.isEmpty() && context.nowMs >= nextKeyRequestMs) {
      nextKeyRequestMs = context.nowMs + Timeouts.PROBE_MS;
      deferredByGroupId.keySet().forEach(this::requestKey);
    }
  }

  private <T extends MessageLite> void verifyRequest(
      ClientSession session,
      T message,
      SignedFields<T> fields,
      BiConsumer<ClientSession, T> handler) {
    Request request = new Request(session, fields.requestId().applyAsLong(message));
    long transactionId = fields.transactionId().applyAsLong(message);
    if (!context.isWellFormed(transactionId)) {
      request.refuse(Status.INVALID_REQUEST, "This cluster did not issue the transaction id");
      return;
    }
    int homeGroupId = TransactionIds.getGroupId(transactionId);
    ensureCapacity(homeGroupId);
    TransactionSigner signer = signersByGroupId[homeGroupId];
    if (signer == null) {
      deferRequest(
          request,
          homeGroupId,
          new DeferredRequest(
              session,
              (long) HEAP_BYTES_PER_ENCODED_BYTE * message.getSerializedSize(),
              () -> verifyRequest(session, message, fields, handler)));
    } else if (signer.isValidSignature(transactionId, fields.signature().applyAsLong(message))) {
      handler.accept(session, message);
    } else {
      // A forced recovery from a log without a key creates another one.
      requestKey(homeGroupId);
      request.refuse(
          Status.PERMISSION_DENIED,
          "The signature is not that of transaction %s; join it with its header value"
              .formatted(TransactionIds.format(transactionId)));
    }
  }

  private void ensureCapacity(int groupId) {
    if (groupId >= signersByGroupId.length) {
      signersByGroupId = Arrays.copyOf(signersByGroupId, groupId + 1);
    }
  }

  private void deferRequest(Request request, int homeGroupId, DeferredRequest deferred) {
    if (!context.memory.hasMemoryForWaits(deferredBytes + deferred.sizeBytes())) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      requestKey(homeGroupId);
      request.refuse(
          Status.OVERLOADED,
          "The memory budget lets no more requests wait for the leader of group " + homeGroupId);
      return;
    }
    addDeferredBytes(deferred.sizeBytes());
    deferredByGroupId.computeIfAbsent(homeGroupId, _ -> new ArrayDeque<>()).add(deferred);
  }

  private void addDeferredBytes(long changeBytes) {
    deferredBytes += changeBytes;
    context.memory.addLeaderBytes(changeBytes);
  }

  private void requestKey(int groupId) {
    if (groupId != context.groupId) {
      context.channels.get(groupId).getMessage().setRequestsSigningKey(true);
    }
  }

  private void sendKey(int groupId) {
    if (groupId != context.groupId && !getCommittedKey().isEmpty()) {
      context.channels.get(groupId).getMessage().setSigningKey(getCommittedKey());
    }
  }

  /** Is empty until the first term's start is applied, because another leader could replace it. */
  private ByteString getCommittedKey() {
    return context.state.getTermHistory().getSigningKey();
  }
}
