package dev.quorate.coordinator.leader.binding;

import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.protocol.wire.AttachRequest;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connections that have attached one resource, and the database server of each. */
public final class Attachments {
  public static final long NO_SERVER = 0;

  /** The id of a client of the first release. */
  private static final long NO_CLIENT = 0;

  private static final int MAX_CLOSED_CLIENT_COUNT = 256;

  private record Attachment(long clientId, long serverId) {}

  private final Map<ClientSession, Attachment> attachments = new LinkedHashMap<>();
  private final Long2LongLinkedOpenHashMap epochsByClientId = new Long2LongLinkedOpenHashMap();
  private final Long2IntOpenHashMap sessionCountsByServerId = new Long2IntOpenHashMap(2);
  private boolean hasCommonServer;
  private long commonServerId;

  /** Returns whether every session is on {@code serverId}, which saves a lookup per request. */
  boolean areAllOnServer(long serverId) {
    return hasCommonServer && commonServerId == serverId;
  }

  public boolean hasSession(ClientSession session) {
    return attachments.containsKey(session);
  }

  public List<ClientSession> listSessions() {
    return List.copyOf(attachments.keySet());
  }

  public int getSessionCount() {
    return attachments.size();
  }

  /** Returns the server of the session's last accepted claim, or {@link #NO_SERVER}. */
  long getServerId(ClientSession session) {
    return attachments.get(session) instanceof Attachment found ? found.serverId : NO_SERVER;
  }

  void setServerId(ClientSession session, long serverId) {
    if (attachments.get(session) instanceof Attachment found) {
      putAttachment(session, new Attachment(found.clientId, serverId));
    }
  }

  List<ClientSession> listSessionsOnServer(long serverId) {
    return attachments.keySet().stream().filter(each -> getServerId(each) == serverId).toList();
  }

  /** Returns whether the client has attached the resource on a later connection. */
  public boolean isSuperseded(AttachRequest attach) {
    return attach.getConnectionEpoch() < epochsByClientId.get(attach.getClientId());
  }

  /** Returns the client's earlier sessions, which {@code session} supersedes. */
  public List<ClientSession> addSession(ClientSession session, AttachRequest attach) {
    long clientId = attach.getClientId();
    // An attach may have been sent before the reply to a claim arrived.
    long serverId =
        attach.hasClaim() || getServerId(session) != NO_SERVER
            ? getServerId(session)
            : attach.getServerId();
    putAttachment(session, new Attachment(clientId, serverId));
    if (clientId == NO_CLIENT) {
      return List.of();
    }
    epochsByClientId.putAndMoveToLast(clientId, attach.getConnectionEpoch());
    if (epochsByClientId.size() > attachments.size() + MAX_CLOSED_CLIENT_COUNT) {
      epochsByClientId.removeFirstLong();
    }
    return attachments.entrySet().stream()
        .filter(entry -> entry.getValue().clientId == clientId && !entry.getKey().equals(session))
        .map(Map.Entry::getKey)
        .toList();
  }

  void removeSession(ClientSession session) {
    countSession(attachments.remove(session), -1);
  }

  private void putAttachment(ClientSession session, Attachment attachment) {
    countSession(attachments.put(session, attachment), -1);
    countSession(attachment, 1);
  }

  private void countSession(@Nullable Attachment attachment, int change) {
    if (attachment != null) {
      if (sessionCountsByServerId.addTo(attachment.serverId, change) + change == 0) {
        sessionCountsByServerId.remove(attachment.serverId);
      }
      hasCommonServer = sessionCountsByServerId.size() == 1;
      commonServerId =
          hasCommonServer ? sessionCountsByServerId.keySet().iterator().nextLong() : NO_SERVER;
    }
  }
}
