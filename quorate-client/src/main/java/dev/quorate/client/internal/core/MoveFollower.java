package dev.quorate.client.internal.core;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.wire.Reply;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Repeats the calls of a resource that has moved, at its new owner (G3). */
final class MoveFollower {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Dispatcher dispatcher;
  private final ClusterView view;

  MoveFollower(Dispatcher dispatcher, ClusterView view) {
    this.dispatcher = dispatcher;
    this.view = view;
  }

  /** Handles the reply MOVED that the group {@code groupId} has given to {@code call}. */
  void handleMove(Call call, int groupId, Reply reply) {
    ResourceRoute resource = Objects.requireNonNull(call.getRoutedResource());
    boolean isLaterEpoch = reply.getOwner().getEpoch() > resource.view().owner.getEpoch();
    // After a forced recovery, the epoch of a lost move can belong to another group (G6).
    boolean isCorrection =
        reply.hasOwner()
            && groupId == resource.groupId()
            && reply.getOwner().getEpoch() == resource.view().owner.getEpoch();
    if (isLaterEpoch || isCorrection) {
      view.raiseGroupCount(reply.getOwner().getGroupId() + 1);
      resource.view().owner = reply.getOwner();
      witnessStoredTerm(resource);
      dispatcher.getHomeGroupSelector().followResource(resource);
    }
    call.setFirstArrivalIndex(0);
    if (call.tryHandleMove()) {
      return;
    }
    Task repetition = new Repetition(call, resource, reply.getDetail());
    if (isLaterEpoch || (!isCorrection && resource.groupId() != groupId)) {
      dispatcher.submit(repetition);
    } else {
      dispatcher.getEnvironment().schedule(RETRY_DELAY_NANOS, () -> dispatcher.submit(repetition));
    }
  }

  /** Records a database's term, which is evidence only against the owner of its epoch. */
  void witnessTerm(ResourceRoute resource, long term) {
    if (term <= resource.view().storedTerm) {
      return;
    }
    resource.view().storedTerm = term;
    if (ResourceEpochs.getEpoch(term) > resource.view().owner.getEpoch()) {
      // The next attach presents the epoch.
      dispatcher.getSession(resource.groupId()).getTracker().disconnect();
    }
    witnessStoredTerm(resource);
  }

  private void witnessStoredTerm(ResourceRoute resource) {
    long term = resource.view().storedTerm;
    if (ResourceEpochs.getEpoch(term) == resource.view().owner.getEpoch()) {
      dispatcher
          .getSession(resource.groupId())
          .getTracker()
          .witnessTerm(ResourceEpochs.removeEpoch(term));
    }
  }

  private record Repetition(Call call, ResourceRoute resource, String detail) implements Task {
    @Override
    public void start(Dispatcher dispatcher, long nowNanos) {
      if (nowNanos < call.getDeadlineNanos()) {
        call.repeatInSession(dispatcher.getSession(resource.groupId()), nowNanos);
      } else {
        handleFailure(
            new QuorateException(
                ErrorCode.UNAVAILABLE, "No group has served " + resource.name() + ": " + detail));
      }
    }

    @Override
    public void handleFailure(QuorateException failure) {
      call.handleFailure(failure);
    }
  }
}
