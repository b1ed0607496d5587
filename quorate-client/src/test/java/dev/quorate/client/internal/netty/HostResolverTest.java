package dev.quorate.client.internal.netty;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ServerAddress;
import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class HostResolverTest {
  /** The JVM's cache returns the same object, and its resolver a new one. */
  @Test
  void answerIsCachedForOneSecond() {
    InetAddress first = resolveLocalhost(SECONDS.toNanos(5));

    assertThat(resolveLocalhost(SECONDS.toNanos(6) - 1)).isSameAs(first);
    assertThat(resolveLocalhost(SECONDS.toNanos(6))).isEqualTo(first).isNotSameAs(first);
  }

  private static InetAddress resolveLocalhost(long nowNanos) {
    return HostResolver.resolveAddress(new ServerAddress("localhost", 7450), nowNanos).getAddress();
  }
}
