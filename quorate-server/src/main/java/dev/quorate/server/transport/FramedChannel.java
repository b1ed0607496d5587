package dev.quorate.server.transport;

import static dev.quorate.protocol.Framing.LENGTH_PREFIX_BYTES;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import dev.quorate.server.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that carries length-prefixed frames. The frames of one turn leave in one write.
 *
 * <p>With a {@link BufferBudget}, it stops reading while the other side does not read, and closes
 * if a large partial frame or unsent output exceeds the budget or makes no progress.
 */
final class FramedChannel extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(FramedChannel.class);
  private static final int MIN_OUTPUT_BUFFER_BYTES = 4 << 10;

  /** Less than this is not charged to the budget, so small requests pass when it is exhausted. */
  private static final int UNCHARGED_BYTES = 16 << 10;

  private static final long STALL_TIMEOUT_MS = 30_000;
  static final long IDLE_TIMEOUT_MS = 600_000;

  /** Closing with unread input resets the connection, which can destroy the last frame sent. */
  private static final long LINGER_MS = 100;

  private final Channel channel;
  private EventLoop loop;
  private FrameListener listener;
  private @Nullable BufferBudget budget;

  private ByteBuf input = Unpooled.EMPTY_BUFFER;
  private @Nullable ByteBuf output;
  private long partialFrameBytes;
  private long chargedBytes;
  private long readCount;
  private long checkedReadCount;
  private long lastReadMs = EventLoop.getMonotonicTimeMs();
  private long lastProgressMs = lastReadMs;

  private boolean isPaused;
  private boolean isClosing;
  private boolean isListenerClosed;
  private String closeReason = "the other side closed the connection";

  /** Takes over an unregistered {@code channel}. Call {@link #register} next, on {@code loop}. */
  FramedChannel(Channel channel, EventLoop loop, FrameListener listener) {
    this.channel = channel;
    this.loop = loop;
    this.listener = listener;
  }

  void register() {
    channel.pipeline().addLast(this);
    loop.addChannel(this);
    var _ = loop.getNettyLoop().register(channel);
  }

  Channel getChannel() {
    return channel;
  }

  String getCloseReason() {
    return closeReason;
  }

  /** Returns a number that grows whenever bytes arrive. */
  long getReadCount() {
    return readCount;
  }

  /** Returns the identity in the other side's certificate, or empty if there is no TLS. */
  Optional<Identity> readIdentity() throws IOException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null
        ? Optional.empty()
        : Optional.of(Identity.readPeer(tls.engine().getSession()));
  }

  /** Returns the subject of the other side's certificate, or empty if there is no TLS. */
  Optional<String> readSubject() throws IOException {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    return tls == null
        ? Optional.empty()
        : Optional.of(tls.engine().getSession().getPeerPrincipal().getName());
  }

  void setListener(FrameListener nextListener) {
    listener = nextListener;
  }

  void setBudget(BufferBudget sharedBudget) {
    budget = sharedBudget;
  }

  /** Stops or resumes the delivery of frames. Frames are never delivered during this call. */
  void setReadingPaused(boolean shouldPause) {
    isPaused = shouldPause;
    updateAutoRead();
    if (!shouldPause && input.isReadable()) {
      loop.execute(this::deliverFrames);
    }
  }

  /**
   * Leaves the event loop. Unless the channel closes, {@code onLeft} runs as a later task of it.
   */
  void leaveLoop(Runnable onLeft) {
    EventLoop source = loop;
    source.removeChannel(this);
    // The task queue orders this after the events that deregistration itself has queued.
    channel.deregister().addListener(_ -> source.execute(() -> runUnlessClosed(onLeft)));
  }

  /** Continues after {@link #leaveLoop}, on the thread of {@code target}. */
  void joinLoop(EventLoop target, Runnable onJoined) {
    loop = target;
    target.addChannel(this);
    // On the loop's own thread a registration completes at once, or closes the channel.
    var _ = target.getNettyLoop().register(channel);
    // Deregistration has ended any wait for the socket to accept more output.
    channel.flush();
    runUnlessClosed(onJoined);
  }

  void sendFrame(MessageLite message) {
    int sizeBytes = message.getSerializedSize();
    byte[] scratch = loop.borrowScratch(sizeBytes);
    try {
      message.writeTo(CodedOutputStream.newInstance(scratch, 0, sizeBytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    sendFrame(scratch, sizeBytes);
  }

  void sendFrame(byte[] frame, int sizeBytes) {
    if (!isClosing) {
      startFrame(sizeBytes).writeBytes(frame, 0, sizeBytes);
    }
  }

  /** Sends the {@code sizeBytes} that {@code encoder} writes directly into the socket's buffer. */
  void sendFrame(int sizeBytes, Consumer<ByteBuffer> encoder) {
    if (!isClosing) {
      ByteBuf buffer = startFrame(sizeBytes);
      encoder.accept(buffer.internalNioBuffer(buffer.writerIndex(), sizeBytes));
      buffer.writerIndex(buffer.writerIndex() + sizeBytes);
    }
  }

  /** Discards further input, and closes once the other side has had time to read the output. */
  void closeAfterFlush() {
    if (!isClosing) {
      isClosing = true;
      setReadingPaused(false);
      loop.scheduleOnce(() -> close("the node ended the connection"), LINGER_MS);
    }
  }

  void close(String reason) {
    if (!isClosing) {
      LOGGER.debug("Closing the connection with {}: {}", channel.remoteAddress(), reason);
      closeReason = reason;
    }
    isClosing = true;
    var _ = channel.close();
  }

  /** Returns whether the other side is not a peer, as only those are exempt from the budget. */
  boolean isClient() {
    return budget != null;
  }

  void flushOutput() {

    if (output != null) {
      var _ = channel.writeAndFlush(output, channel.voidPromise());
      output = null;
      chargeBudget();
    }
  }

  void checkTimeouts(long nowMs) {
    if (readCount != checkedReadCount) {
      checkedReadCount = readCount;
      lastReadMs = nowMs;
    }
    chargeBudget();
    if (chargedBytes == 0) {
      lastProgressMs = nowMs;
    }
    if (nowMs - lastProgressMs > STALL_TIMEOUT_MS) {
      close("buffers stayed in use for " + STALL_TIMEOUT_MS + " ms");
    } else if (nowMs - lastReadMs > IDLE_TIMEOUT_MS) {
      close("nothing was received for " + IDLE_TIMEOUT_MS + " ms");
    } else {
      listener.checkTimeouts(nowMs);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    readCount++;
    input =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(context.alloc(), input, (ByteBuf) message);
    loop.runGuarded(this::deliverFrames);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateAutoRead();
    listener.handleWritabilityChanged();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    close(cause.toString());
  }

  /** Unlike {@code channelInactive}, this also follows a failed attempt to connect. */
  @Override
  public void channelUnregistered(ChannelHandlerContext context) {
    if (!channel.isOpen()) {
      releaseResources();
    }
  }

  private void runUnlessClosed(Runnable action) {
    if (channel.isOpen()) {
      action.run();
    } else {
      releaseResources();
    }
  }

  private void deliverFrames() {
    partialFrameBytes = 0;
    try {
      while (!isPaused && !isClosing && input.readableBytes() >= LENGTH_PREFIX_BYTES) {
        int sizeBytes = input.getInt(input.readerIndex());
        if (sizeBytes < 0 || sizeBytes > listener.getMaxFrameBytes()) {
          throw new IOException(
              "Frame size " + sizeBytes + " is not in 0.." + listener.getMaxFrameBytes());
        }
        if (input.readableBytes() - LENGTH_PREFIX_BYTES < sizeBytes) {
          partialFrameBytes = sizeBytes;
          break;
        }
        ByteBuffer frame =
            input.internalNioBuffer(input.readerIndex() + LENGTH_PREFIX_BYTES, sizeBytes);
        input.skipBytes(LENGTH_PREFIX_BYTES + sizeBytes);
        listener.handleFrame(frame);
      }
    } catch (IOException e) {
      close(e.toString());
    }
    if (isClosing || !input.isReadable()) {
      discardInput();
    } else {
      input.discardSomeReadBytes();
    }
    chargeBudget();
  }

  private ByteBuf startFrame(int sizeBytes) {
    int requiredBytes = LENGTH_PREFIX_BYTES + sizeBytes;
    ByteBuf buffer = output;
    if (buffer == null || buffer.writableBytes() < requiredBytes) {
      if (buffer == null) {
        loop.flushAtEndOfTurn(this);
      } else {
        var _ = channel.write(buffer, channel.voidPromise());
      }
      buffer = channel.alloc().directBuffer(Math.max(requiredBytes, MIN_OUTPUT_BUFFER_BYTES));
      output = buffer;
    }
    return buffer.writeInt(sizeBytes);
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(!isPaused && (budget == null || channel.isWritable()));
  }

  private void chargeBudget() {
    if (budget != null) {
      ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
      long bufferedBytes = unsent == null ? 0 : partialFrameBytes + unsent.totalPendingWriteBytes();
      long dueBytes = bufferedBytes < UNCHARGED_BYTES ? 0 : bufferedBytes;
      if (dueBytes == chargedBytes) {
        return;
      }
      if (!budget.tryAdjust(dueBytes - chargedBytes)) {
        close("the buffers of all clients have reached runtime.max_buffer_mib");
        return;
      }
      if (dueBytes < chargedBytes) {
        lastProgressMs = EventLoop.getMonotonicTimeMs();
      }
      chargedBytes = dueBytes;
    }
  }

  private void discardInput() {
    input.release();
    input = Unpooled.EMPTY_BUFFER;
  }

  private void releaseResources() {
    isClosing = true;
    loop.removeChannel(this);
    discardInput();
    if (output != null) {
      output.release();
      output = null;
    }
    chargeBudget();
    if (!isListenerClosed) {
      isListenerClosed = true;
      loop.runGuarded(listener::handleClosed);
    }
  }
}
