package dev.quorate.server.transport;

import dev.quorate.server.admin.AdminCodec;
import dev.quorate.server.admin.AdminException;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.AdminService;
import dev.quorate.server.security.Identity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Serves an operator's requests, one at a time. */
final class AdminListener implements FrameListener {
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private final FramedChannel channel;
  private final EventLoop loop;
  private final AdminService service;

  AdminListener(FramedChannel channel, EventLoop loop, AdminService service) {
    this.channel = channel;
    this.loop = loop;
    this.service = service;
  }

  @Override
  public int getMaxFrameBytes() {
    return MAX_REQUEST_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) throws IOException {
    byte[] json = new byte[frame.remaining()];
    frame.get(json);
    channel.setReadingPaused(true);
    try {
      AdminRequest request = AdminCodec.decodeRequest(json);
      if (request instanceof AdminRequest.Change
          && !channel.readIdentity().map(Identity.Operator.class::isInstance).orElse(true)) {
        throw new AdminException("Only an operator's certificate permits a change");
      }
      var _ =
          runRequest(request, channel.readSubject().orElse("operator"))
              .thenApplyAsync(AdminCodec::encodeResult, loop)
              .exceptionally(failure -> AdminCodec.encodeFailure(unwrapFailure(failure)))
              .thenAcceptAsync(this::sendResponse, loop);
    } catch (AdminException refusal) {
      sendResponse(AdminCodec.encodeFailure(refusal));
    }
  }

  private CompletableFuture<?> runRequest(AdminRequest request, String operatorName) {
    RevocationFilter filter = channel.getChannel().pipeline().get(RevocationFilter.class);
    if (filter == null) {
      return service.handleRequest(request, operatorName);
    }
    return service
        .fetchRevocations(request instanceof AdminRequest.RevokeCertificate)
        .<Object>thenComposeAsync(
            isCurrent -> {
              if (isCurrent && !filter.isCertificateRevoked()) {
                return service.handleRequest(request, operatorName).thenApply(result -> result);
              }
              String reason =
                  isCurrent
                      ? "The operator's certificate is revoked"
                      : AdminService.UNVERIFIED_CERTIFICATE_REFUSAL;
              return switch (request) {
                // A revocation does not need every node, so a refusal must not end the command.
                case AdminRequest.RevokeCertificate revoke ->
                    service
                        .confirmKnownRevocation(revoke.serialNumber())
                        .thenApply(result -> result);
                case AdminRequest.GetStatus _ ->
                    CompletableFuture.completedFuture(service.createRefusedStatus(reason));
                default -> CompletableFuture.failedFuture(new AdminException(reason));
              };
            },
            loop);
  }

  private void sendResponse(byte[] response) {
    channel.sendFrame(response, response.length);
    channel.setReadingPaused(false);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
