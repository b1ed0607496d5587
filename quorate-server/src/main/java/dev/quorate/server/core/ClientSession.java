package dev.quorate.server.core;

import dev.quorate.coordinator.ClientConnection;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import java.io.IOException;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** A client's connection to one group, after the Welcome. It lives on that group's loop. */
public final class ClientSession implements ClientConnection {
  private static final int MAX_NAME_LENGTH = 128;
  private static final Pattern NON_PRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private final LoopCore core;
  private final int groupId;
  private final LogPosition witnessedPosition;
  private final String name;
  private final int maxFormatVersion;
  private final Predicate<ResourceName> authorization;
  private final ClientLink link;
  private boolean isClosed;

  /** Whether {@link GroupClients} lists it as served, which saves two lookups per frame. */
  boolean isServed;

  /** Whether every frame so far was a ping that was answered with a redirect. */
  private boolean isProbe = true;

  ClientSession(
      LoopCore core, Hello hello, Predicate<ResourceName> authorization, ClientLink link) {
    this.core = core;
    this.groupId = hello.getGroupId();
    this.witnessedPosition = hello.getWitnessedPosition();
    this.name = sanitizeName(hello.getClientName());
    this.maxFormatVersion = FormatVersions.decodeVersion(hello.getMaxFormatVersion());
    this.authorization = authorization;
    this.link = link;
  }

  /**
   * Handles an encoded {@link RequestBatch}. A ping skips the queue: a busy node has not failed.
   */
  public void handleFrame(byte[] frame) {
    core.sendHeartbeatsIfTurnIsLong();
    if (frame.length == 0) {
      serveFrame(frame, /* queueDelayMs= */ 0);
    } else {
      core.getRequestQueue().addFrame(this, frame);
    }
  }

  void serveFrame(byte[] frame, long queueDelayMs) {
    if (isClosed) {
      return;
    }
    HostedGroup group = core.findGroup(groupId);
    isProbe = isProbe && (group == null || !group.getClients().isLeader()) && frame.length == 0;
    try {
      RequestBatch batch = RequestBatchParser.parseBatch(frame);
      core.getRequestQueue().recordRequests(batch);
      if (group == null) {
        redirect(core.getRouter().createRedirect(groupId));
      } else {
        group.getClients().handleRequests(this, batch, queueDelayMs);
      }
    } catch (IOException e) {
      handleClosed();
      link.close(e.toString());
    }
  }

  /** Reports that the link has closed. */
  public void handleClosed() {
    HostedGroup group = core.findGroup(groupId);
    if (!isClosed && group != null) {
      group.getClients().removeSession(this);
    }
    isClosed = true;
  }

  @Override
  public void send(ReplyBatch replies) {
    if (!isClosed) {
      link.send(replies);
    }
  }

  @Override
  public void disconnect() {
    if (!isClosed) {
      handleClosed();
      link.closeAfterFlush();
    }
  }

  @Override
  public boolean isAuthorized(ResourceName resource) {
    return authorization.test(resource);
  }

  @Override
  public String getName() {
    return name;
  }

  boolean supportsFormatVersion(int version) {
    return maxFormatVersion >= version;
  }

  LogPosition getWitnessedPosition() {
    return witnessedPosition;
  }

  boolean isClosed() {
    return isClosed;
  }

  void setReadingPaused(boolean isPaused) {
    link.setReadingPaused(isPaused);
  }

  /** Sends {@code redirect}. It is the last frame unless this is a probe, which may ping again. */
  void redirect(ReplyBatch redirect) {
    send(redirect);
    if (!isClosed && !isProbe) {
      isClosed = true;
      link.closeAfterFlush();
    }
  }

  /** The name goes into logs, where a line break would forge a record. */
  static String sanitizeName(String name) {
    String prefix = name.substring(0, Math.min(name.length(), MAX_NAME_LENGTH));
    return NON_PRINTABLE.matcher(prefix).replaceAll("?");
  }
}
