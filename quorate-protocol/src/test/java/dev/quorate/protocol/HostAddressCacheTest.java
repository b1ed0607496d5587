package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HostAddressCacheTest {
  private static final int PORT = 7450;
  private static final InetSocketAddress OLD_ADDRESS = new InetSocketAddress("127.0.0.2", PORT);
  private static final InetSocketAddress NEW_ADDRESS = new InetSocketAddress("127.0.0.3", PORT);
  private static final InetSocketAddress FAILURE = InetSocketAddress.createUnresolved("node", PORT);

  private final HostAddressCache cache = new HostAddressCache();

  @Test
  void slowLookupDelaysNoConnectionAndServesLaterOnes() {
    resolveNode(() -> OLD_ADDRESS);
    CompletableFuture<InetSocketAddress> answer = new CompletableFuture<>();
    AtomicInteger laterLookupCount = new AtomicInteger();

    assertThat(resolveNode(answer::join)).isEqualTo(OLD_ADDRESS);
    assertThat(resolveNode(() -> new InetSocketAddress(laterLookupCount.incrementAndGet())))
        .isEqualTo(OLD_ADDRESS);
    assertThat(laterLookupCount).hasValue(0);
    answer.complete(NEW_ADDRESS);

    InetSocketAddress address;
    do {
      address = resolveNode(() -> FAILURE);
    } while (address.equals(OLD_ADDRESS));
    assertThat(address).isEqualTo(NEW_ADDRESS);
  }

  @Test
  void failedLookupLeavesTheLastAddress() {
    assertThat(resolveNode(() -> FAILURE).isUnresolved()).isTrue();
    assertThat(resolveNode(() -> OLD_ADDRESS)).isEqualTo(OLD_ADDRESS);

    assertThat(resolveNode(() -> FAILURE)).isEqualTo(OLD_ADDRESS);
  }

  private InetSocketAddress resolveNode(Supplier<InetSocketAddress> resolver) {
    return cache.resolveAddress("node", PORT, resolver);
  }
}
