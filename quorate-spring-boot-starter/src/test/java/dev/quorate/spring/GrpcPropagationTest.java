package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import dev.quorate.client.TransactionContext;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.AbstractStub;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.InternalClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.SpringBootVersion;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.grpc.client.GrpcChannelFactory;
import org.springframework.grpc.server.exception.GrpcExceptionHandler;
import org.springframework.grpc.server.lifecycle.GrpcServerLifecycle;

class GrpcPropagationTest {
  private static final MethodDescriptor.Marshaller<StringValue> MARSHALLER =
      ProtoUtils.marshaller(StringValue.getDefaultInstance());
  static final MethodDescriptor<StringValue, StringValue> METHOD =
      MethodDescriptor.newBuilder(MARSHALLER, MARSHALLER)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("Entries/RunCommand")
          .build();
  static final String LOOPBACK_PROPERTY =
      "spring.grpc.server."
          + (SpringBootVersion.getVersion().startsWith("3.") ? "host" : "address")
          + "=127.0.0.1";

  private static ConfigurableApplicationContext participant;
  private static ConfigurableApplicationContext caller;
  private static Transactions transactions;
  private static DataSource database;
  private static String address;
  private static ManagedChannel plainChannel;
  private static volatile CountDownLatch commandRelease;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Participant {
    @Bean
    BindableService entryService(@Qualifier("applicationTaskExecutor") Executor executor) {
      return () ->
          ServerServiceDefinition.builder("Entries")
              .addMethod(
                  METHOD,
                  ServerCalls.asyncUnaryCall(
                      (request, response) -> runCommand(request.getValue(), response, executor)))
              .build();
    }

    /** The status NOT_FOUND hides the failure from the caller. */
    @Bean
    GrpcExceptionHandler exceptionHandler() {
      return failure ->
          failure instanceof UnsupportedOperationException ? Status.NOT_FOUND.asException() : null;
    }

    private static void runCommand(
        String command, StreamObserver<StringValue> response, Executor executor) {
      String[] words = command.split(" ", 2);
      switch (words[0]) {
        case "insert" -> insertEntry(database, words[1]);
        case "insert-later" ->
            executor.execute(() -> Applications.insertEntryAfterDelay(database, words[1]));
        case "insert-after-release" -> {
          Uninterruptibles.awaitUninterruptibly(commandRelease);
          insertEntry(database, words[1]);
        }
        case "begin" -> {
          Transactions.Work order =
              () -> {
                response.onNext(StringValue.of("placed"));
                response.onCompleted();
                if (words[1].equals("rollback")) {
                  TransactionContext.getCurrent().markRollbackOnly();
                }
              };
          var unused =
              catchThrowable(() -> participant.getBean(Transactions.class).runGlobal(order));
          return;
        }
        case "async" -> {
          executor.execute(() -> runCommand(words[1], response, executor));
          return;
        }
        case "return" -> {
          response.onError(Status.Code.valueOf(words[1]).toStatus().asException());
          return;
        }
        case "throw-handled" -> throw new UnsupportedOperationException("Intended failure");
        default -> throw new IllegalStateException("Intended failure");
      }
      response.onNext(StringValue.of(String.valueOf(TransactionContext.getCurrent())));
      response.onCompleted();
    }
  }

  static final class EntryStub extends AbstractStub<EntryStub> {
    EntryStub(Channel channel) {
      super(channel);
    }

    @Override
    protected EntryStub build(Channel channel, CallOptions options) {
      return new EntryStub(channel);
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Caller {
    @Bean
    ManagedChannel channel() {
      return createChannel();
    }

    @Bean
    EntryStub stub() {
      return new EntryStub(plainChannel);
    }
  }

  @BeforeAll
  static void startServices(@TempDir Path directory) {
    participant =
        Applications.startWithEntryTable(
            Participant.class,
            directory,
            "grpc-participant",
            "spring.grpc.server.enabled=true",
            "spring.grpc.server.port=0",
            LOOPBACK_PROPERTY);
    address = "127.0.0.1:" + participant.getBean(GrpcServerLifecycle.class).getPort();
    plainChannel = createChannel();
    caller =
        Applications.startWithEntryTable(
            Caller.class, directory, "grpc-caller", "quorate.participant-hosts=" + address);
    transactions = caller.getBean(Transactions.class);
    database = participant.getBean(DataSource.class);
  }

  @AfterAll
  static void stopServices() {
    caller.close();
    plainChannel.shutdownNow();
    participant.close();
  }

  static Stream<Named<Channel>> listChannels() {
    return Stream.of(
        Named.of("Spring gRPC", caller.getBean(GrpcChannelFactory.class).createChannel(address)),
        Named.of("channel bean", caller.getBean(ManagedChannel.class)),
        Named.of("stub bean", caller.getBean(EntryStub.class).getChannel()));
  }

  @ParameterizedTest
  @MethodSource("listChannels")
  void remoteWriteFollowsTheOutcome(Channel channel) throws Exception {
    String committed = "committed-" + System.identityHashCode(channel);

    transactions.runGlobal(() -> sendCommand(channel, "async insert " + committed));
    transactions.runAndRollBack(
        () -> {
          sendCommand(channel, "insert undone");
          sendCommand(channel, "async insert undone-async");
        });

    assertThat(readSettledEntries(database))
        .contains(committed)
        .doesNotContain("undone", "undone-async");
    assertThat(sendCommand(channel, "insert local-" + committed)).isEqualTo("null");
  }

  @Test
  void commitWaitsForUnawaitedCallAndItsTask() throws Exception {
    transactions.runGlobal(
        () ->
            ClientCalls.asyncUnaryCall(
                caller.getBean(Channel.class).newCall(METHOD, CallOptions.DEFAULT),
                StringValue.of("insert-later unawaited"),
                new RecordingObserver()));

    assertThat(readSettledEntries(database)).contains("unawaited");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeoutOfFutureStubRollsBack(boolean isGeneratedStub) {
    // Another interceptor can hide the listener of a generated stub.
    ClientInterceptor outer =
        MetadataUtils.newCaptureMetadataInterceptor(
            new AtomicReference<>(), new AtomicReference<>());
    Channel channel =
        isGeneratedStub
            ? ClientInterceptors.intercept(caller.getBean(Channel.class), outer)
            : caller.getBean(Channel.class);
    CallOptions options =
        isGeneratedStub
            ? InternalClientCalls.setStubType(
                CallOptions.DEFAULT, InternalClientCalls.StubType.FUTURE)
            : CallOptions.DEFAULT;
    CountDownLatch release = new CountDownLatch(1);
    commandRelease = release;

    transactions.assertRollback(
        () -> {
          Future<StringValue> response =
              ClientCalls.futureUnaryCall(
                  channel.newCall(METHOD, options),
                  StringValue.of("insert-after-release timed-out"));
          assertThatThrownBy(() -> response.get(1, TimeUnit.MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          CommitWaits.runWhenCommitWaits(release::countDown);
        });

    assertThat(readSettledEntries(database)).doesNotContain("timed-out");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callThatEndsAfterATimedGetCommitsOnlyIfItsCallerWaitsAgain(boolean waitsAgain)
      throws Exception {
    String name = "late-" + waitsAgain;
    CountDownLatch release = new CountDownLatch(1);
    commandRelease = release;
    Transactions.Work order =
        () -> {
          Future<StringValue> response =
              ClientCalls.futureUnaryCall(
                  caller.getBean(Channel.class).newCall(METHOD, CallOptions.DEFAULT),
                  StringValue.of("insert-after-release " + name));
          // The timeout spans 100 intervals of the sampler.
          assertThatThrownBy(() -> response.get(500, TimeUnit.MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          if (waitsAgain) {
            releaseWhenBlockedOn(response, release::countDown);
            response.get();
          } else {
            release.countDown();
            Applications.waitUntilAsserted(() -> assertThat(response).isDone());
          }
        };

    if (waitsAgain) {
      transactions.runGlobal(order);
    } else {
      transactions.assertRollback(order);
    }

    assertThat(readSettledEntries(database).contains(name)).isEqualTo(waitsAgain);
  }

  private static void releaseWhenBlockedOn(Object blocker, Runnable release) {
    Thread waiter = Thread.currentThread();
    new Thread(
            () -> {
              Applications.waitUntilAsserted(
                  () -> assertThat(LockSupport.getBlocker(waiter)).isSameAs(blocker));
              release.run();
            })
        .start();
  }

  @Test
  void messageOfInitiatorFollowsItsCommit() {
    assertThat(listDeliveries("begin commit")).containsExactly("placed", "OK");
    assertThat(listDeliveries("begin rollback")).doesNotContain("placed", "OK");
  }

  private static List<String> listDeliveries(String command) {
    RecordingObserver observer = new RecordingObserver();
    ClientCalls.asyncUnaryCall(
        plainChannel.newCall(METHOD, CallOptions.DEFAULT), StringValue.of(command), observer);
    observer.completion.join();
    return observer.deliveries;
  }

  private static final class RecordingObserver implements StreamObserver<StringValue> {
    final List<String> deliveries = new CopyOnWriteArrayList<>();
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();

    @Override
    public void onNext(StringValue message) {
      deliveries.add(message.getValue());
    }

    @Override
    public void onError(Throwable failure) {
      completion.complete(deliveries.add(Status.fromThrowable(failure).getCode().name()));
    }

    @Override
    public void onCompleted() {
      completion.complete(deliveries.add("OK"));
    }
  }

  @Test
  void swallowedDeadlineRollsBack() {
    CallOptions expiredOptions = CallOptions.DEFAULT.withDeadlineAfter(-1, TimeUnit.SECONDS);

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                    () ->
                        ClientCalls.blockingUnaryCall(
                            caller.getBean(Channel.class),
                            METHOD,
                            expiredOptions,
                            StringValue.of("insert late")))
                .hasMessageStartingWith("DEADLINE_EXCEEDED"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"throw", "throw-handled", "return INTERNAL", "async return UNAVAILABLE"})
  void failureRollsBackEvenIfTheCallerIgnoresTheStatus(String command) {
    transactions.assertRollback(
        () ->
            sendFailingCommand(
                IgnoredCalls.createHeader(TransactionContext.getCurrent()), command));
  }

  @Test
  void applicationStatusWithoutExceptionCommits() throws Exception {
    transactions.runGlobal(
        () ->
            assertThatThrownBy(() -> sendCommand(caller.getBean(Channel.class), "return NOT_FOUND"))
                .hasMessageStartingWith("NOT_FOUND"));
  }

  @Test
  void unauthenticatedCallDoesNotRollBack() throws Exception {
    transactions.runGlobal(
        () -> {
          TransactionContext context = TransactionContext.getCurrent();
          sendFailingCommand(IgnoredCalls.createHeader(context), "return UNAUTHENTICATED");
          sendFailingCommand(
              IgnoredCalls.createHeader(
                  TransactionContext.forTransaction(context.getTransactionId())),
              "insert unsigned");
        });

    assertThat(readSettledEntries(database)).doesNotContain("unsigned");
  }

  private static ManagedChannel createChannel() {
    return ManagedChannelBuilder.forTarget(address).usePlaintext().build();
  }

  private static void sendFailingCommand(String transactionHeader, String command) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of(TransactionContext.TRANSACTION_ID_HEADER, Metadata.ASCII_STRING_MARSHALLER),
        transactionHeader);
    Channel channel =
        ClientInterceptors.intercept(
            plainChannel, MetadataUtils.newAttachHeadersInterceptor(headers));

    assertThatThrownBy(() -> sendCommand(channel, command))
        .isInstanceOf(StatusRuntimeException.class);
  }

  private static String sendCommand(Channel channel, String command) {
    return ClientCalls.blockingUnaryCall(
            channel, METHOD, CallOptions.DEFAULT, StringValue.of(command))
        .getValue();
  }
}
