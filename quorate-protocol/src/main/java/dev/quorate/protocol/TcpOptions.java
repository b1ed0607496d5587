package dev.quorate.protocol;

/** The socket options of clients and nodes that Java has no names for. */
public final class TcpOptions {
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_RTO_MIN_US = 45;

  /** The lowest value that a kernel with a 100 Hz timer accepts. */
  private static final int MIN_RETRANSMISSION_TIMEOUT_US = 20_000;

  /** Calls {@code setsockopt}, and throws if the kernel refuses. */
  @FunctionalInterface
  public interface Setter {
    void setOption(int level, int name, int value);
  }

  private TcpOptions() {}

  /**
   * With Linux's default of 200 ms, a few lost packets during a failover exceed the bound of a
   * begin. Call it before connecting or listening.
   */
  public static void lowerRetransmissionTimeout(Setter setter) {
    try {
      setter.setOption(IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_US);
    } catch (RuntimeException unsupported) {
      // Linux before 6.15 has only a setting for the route or the whole system.
    }
  }
}
