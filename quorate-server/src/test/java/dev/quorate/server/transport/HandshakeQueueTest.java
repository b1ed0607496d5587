package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.server.security.CertificateAuthority;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandshakeQueueTest {
  private final HandshakeQueue queue = new HandshakeQueue();
  private final List<EmbeddedChannel> channels = new ArrayList<>();
  private ReloadingCredentials credentials;
  private SocketProvider sockets;

  @BeforeEach
  void issueCertificate(@TempDir Path directory) throws IOException {
    var files =
        CertificateAuthority.create(directory).issueNodeCertificate(1, List.of("localhost"));
    credentials = new ReloadingCredentials(files, 1, "localhost");
    sockets = new SocketProvider(1, _ -> {}, credentials);
  }

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void peerIsAnsweredAtOnceAndClientsOnePerTurn() {
    EmbeddedChannel firstClient = receiveClientHello(/* isPeer= */ false);
    EmbeddedChannel secondClient = receiveClientHello(/* isPeer= */ false);
    EmbeddedChannel peer = receiveClientHello(/* isPeer= */ true);
    assertThat(peer.outboundMessages()).isNotEmpty();
    assertThat(firstClient.outboundMessages()).isEmpty();

    assertThat(queue.startNextHandshake()).isTrue();
    assertThat(firstClient.outboundMessages()).isNotEmpty();
    assertThat(secondClient.outboundMessages()).isEmpty();

    assertThat(queue.startNextHandshake()).isFalse();
    assertThat(secondClient.outboundMessages()).isNotEmpty();
  }

  /** Returns the accepting side of a new connection. */
  private EmbeddedChannel receiveClientHello(boolean isPeer) {
    EmbeddedChannel outgoing = new EmbeddedChannel();
    EmbeddedChannel incoming = new EmbeddedChannel();
    channels.addAll(List.of(outgoing, incoming));
    if (isPeer) {
      sockets.prepareChannel(outgoing, /* isOutgoing= */ true);
    } else {
      outgoing
          .pipeline()
          .addLast(
              credentials.getChannelContext(/* isOutgoing= */ true).newHandler(outgoing.alloc()));
    }
    sockets.prepareChannel(incoming, /* isOutgoing= */ false);
    queue.addChannel(incoming);
    incoming.writeInbound(outgoing.outboundMessages().remove());
    return incoming;
  }
}
