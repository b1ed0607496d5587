package dev.quorate.protocol;

/** A frame is a big-endian length prefix followed by one Protocol Buffers message of that size. */
public final class Framing {
  /** The version that {@code Hello} carries. It changes only with an incompatible change. */
  public static final int PROTOCOL_VERSION = 3;

  /** The oldest version that a node accepts from an operator's command. */
  public static final int MIN_ADMIN_PROTOCOL_VERSION = 1;

  /** The largest frame of a tunnel, in either direction. */
  public static final int MAX_TUNNEL_FRAME_BYTES = 64 << 10;

  public static final int LENGTH_PREFIX_BYTES = Integer.BYTES;

  /** The port on which a node accepts clients, peers and operators unless configured otherwise. */
  public static final int DEFAULT_PORT = 7450;

  private Framing() {}
}
