package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.leader.home.HomeLeader;
import dev.quorate.coordinator.leader.lock.LockService;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.function.BiConsumer;

/**
 * Serves the begins and acquires of a batch. An acquire that names a begin of the batch by its
 * token is served when that begin is appended, so that one entry logs both (R15). It needs no
 * signature, because it can only act for the transaction that its own sender begins.
 */
final class CarriedAcquires {
  private final HomeLeader home;
  private final LockService locks;
  private final BiConsumer<ClientSession, AcquireRequest> signedAcquireHandler;

  /** Empty between batches. */
  private final Long2ObjectMap<AcquireRequest> acquiresByToken =
      new Long2ObjectLinkedOpenHashMap<>();

  CarriedAcquires(
      HomeLeader home,
      LockService locks,
      BiConsumer<ClientSession, AcquireRequest> signedAcquireHandler) {
    this.home = home;
    this.locks = locks;
    this.signedAcquireHandler = signedAcquireHandler;
  }

  /** Returns the number of begins and acquires in {@code batch}. */
  int handleRequests(ClientSession session, RequestBatch batch) {
    for (int index = 0; index < batch.getAcquiresCount(); index++) {
      AcquireRequest acquire = batch.getAcquires(index);
      if (acquire.getTransactionToken() == 0) {
        signedAcquireHandler.accept(session, acquire);
      } else if (acquiresByToken.putIfAbsent(acquire.getTransactionToken(), acquire) != null) {
        serveAcquire(session, acquire, HomeLeader.NO_TRANSACTION_ID);
      }
    }
    for (int index = 0; index < batch.getBeginsCount(); index++) {
      BeginRequest begin = batch.getBegins(index);
      if (acquiresByToken.remove(begin.getTransactionToken()) instanceof AcquireRequest acquire) {
        home.handleBegin(session, begin, id -> serveAcquire(session, acquire, id));
      } else {
        home.handleBegin(session, begin, _ -> {});
      }
    }
    if (!acquiresByToken.isEmpty()) {
      for (AcquireRequest acquire : acquiresByToken.values()) {
        serveAcquire(session, acquire, HomeLeader.NO_TRANSACTION_ID);
      }
      acquiresByToken.clear();
    }
    return batch.getBeginsCount() + batch.getAcquiresCount();
  }

  private void serveAcquire(ClientSession session, AcquireRequest acquire, long transactionId) {
    if (transactionId == HomeLeader.NO_TRANSACTION_ID) {
      new Request(session, acquire.getRequestId())
          .refuse(Status.INVALID_REQUEST, "No new begin has the token; repeat with the id");
    } else {
      locks.handleAcquire(session, acquire.toBuilder().setTransactionId(transactionId).build());
    }
  }
}
