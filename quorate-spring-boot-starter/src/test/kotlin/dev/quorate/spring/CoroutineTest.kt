package dev.quorate.spring

import dev.quorate.client.TransactionContext
import dev.quorate.spring.Applications.insertEntry
import dev.quorate.spring.Applications.readSettledEntries
import dev.quorate.spring.GlobalTransactional.Propagation
import dev.quorate.spring.executor.TransactionCoroutineContext.captureScope
import dev.quorate.spring.grpc.TransactionClientInterceptor
import dev.quorate.spring.http.TransactionCapability
import dev.quorate.spring.http.TransactionExchangeFilter
import dev.quorate.spring.http.TransactionRequestInterceptor
import dev.quorate.spring.http.TransactionalHttpClient
import feign.Feign
import feign.Param
import feign.RequestLine
import io.grpc.CallOptions
import io.grpc.Channel
import io.grpc.ClientCall
import io.grpc.MethodDescriptor
import java.io.InputStream
import java.net.URI
import java.net.http.HttpClient
import java.net.http.HttpRequest
import java.net.http.HttpResponse
import java.nio.file.Path
import java.util.concurrent.CompletableFuture
import javax.sql.DataSource
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.asCoroutineDispatcher
import kotlinx.coroutines.async
import kotlinx.coroutines.delay
import kotlinx.coroutines.reactor.awaitSingle
import kotlinx.coroutines.launch
import kotlinx.coroutines.runBlocking
import kotlinx.coroutines.withContext
import org.assertj.core.api.Assertions.assertThat
import org.assertj.core.api.Assertions.assertThatThrownBy
import org.junit.jupiter.api.AfterAll
import org.junit.jupiter.api.BeforeAll
import org.junit.jupiter.api.Test
import org.junit.jupiter.api.TestInstance
import org.junit.jupiter.api.io.TempDir
import org.junit.jupiter.params.ParameterizedTest
import org.junit.jupiter.params.provider.EnumSource
import org.junit.jupiter.params.provider.ValueSource
import org.springframework.boot.autoconfigure.EnableAutoConfiguration
import org.springframework.context.ConfigurableApplicationContext
import org.springframework.context.annotation.Bean
import org.springframework.context.annotation.Import
import org.springframework.http.client.reactive.JdkClientHttpConnector
import org.springframework.security.config.annotation.web.builders.HttpSecurity
import org.springframework.security.web.SecurityFilterChain
import org.springframework.web.bind.annotation.PathVariable
import org.springframework.web.bind.annotation.PostMapping
import org.springframework.web.bind.annotation.RestController
import org.springframework.web.client.RestClient
import org.springframework.web.client.RestTemplate
import org.springframework.web.reactive.function.client.WebClient

/** Coroutines in a service with `strict=false`, which calls itself as a participant. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
internal class CoroutineTest {
  private lateinit var application: ConfigurableApplicationContext
  private lateinit var transactions: Transactions
  private lateinit var database: DataSource
  private lateinit var entries: Entries

  enum class ClientType {
    REST_CLIENT,
    INTERCEPTED_TEMPLATE,
    WEB_CLIENT,
    JDK_CLIENT,
    FEIGN,
  }

  interface EntryClient {
    @RequestLine("POST /blocking/{name}") fun insertEntry(@Param("name") name: String)
  }

  @EnableAutoConfiguration
  @Import(Transactions::class, Entries::class)
  open class Service {
    @Bean
    open fun filterChain(http: HttpSecurity): SecurityFilterChain = http.csrf { it.disable() }.build()
  }

  @RestController
  open class Entries(private val database: DataSource) {
    @PostMapping("/plain/{name}")
    open suspend fun insertEntries(@PathVariable("name") name: String) {
      withContext(Dispatchers.IO) { insertEntry(database, "$name 1") }
      delay(1)
      insertEntry(database, "$name 2")
    }

    @PostMapping("/blocking/{name}")
    open fun insertBlocking(@PathVariable("name") name: String) = insertEntry(database, name)

    @PostMapping("/mandatory/{name}")
    @GlobalTransactional(propagation = Propagation.MANDATORY)
    open suspend fun insertMandatory(@PathVariable("name") name: String) = insertEntries(name)

    @GlobalTransactional open suspend fun runRequired(action: suspend () -> Unit) = action()

    @GlobalTransactional(propagation = Propagation.NOT_SUPPORTED)
    open suspend fun runOutside(action: suspend () -> Unit) = action()

    @LocalWrites open suspend fun runLocal(action: suspend () -> Unit) = action()
  }

  @BeforeAll
  fun startService(@TempDir directory: Path) {
    application =
        Applications.startWithEntryTable(
            Service::class.java,
            directory,
            "coroutines",
            "spring.main.web-application-type=servlet",
            "quorate.participant-hosts=127.0.0.1",
            "quorate.external-hosts=localhost")
    transactions = application.getBean(Transactions::class.java)
    database = application.getBean(DataSource::class.java)
    entries = application.getBean(Entries::class.java)
  }

  @AfterAll fun stopService() = application.close()

  @ParameterizedTest
  @ValueSource(strings = ["plain", "mandatory"])
  fun suspendingHandlerFollowsTheGlobalOutcome(handler: String) {
    transactions.runGlobal { sendRequest("/$handler/$handler-committed") }
    transactions.runAndRollBack { sendRequest("/$handler/$handler-undone") }

    assertThat(readEntries(handler))
        .containsExactlyInAnyOrder("$handler-committed 1", "$handler-committed 2")
  }

  @Test
  fun siblingCoroutineDoesNotJoinThroughNestedRunBlocking() {
    val siblingEnd = CompletableDeferred<Throwable?>()

    runBlocking {
      launch {
        siblingEnd.complete(
          runCatching { transactions.runGlobal { insertEntry(database, "sibling") } }.exceptionOrNull()
        )
      }
      runCatching {
        transactions.runAndFail {
          runBlocking(Dispatchers.IO + captureScope()) { siblingEnd.await() }
        }
      }

      assertThat(siblingEnd.await()).hasStackTraceContaining("nested runBlocking")
    }
  }

  @Test
  fun capturedScopeFollowsTheGlobalOutcome() {
    fun insertOnDispatcher(name: String) =
        runBlocking(Dispatchers.IO + captureScope()) { insertEntry(database, name) }

    transactions.runGlobal { insertOnDispatcher("captured committed") }
    transactions.runAndRollBack { insertOnDispatcher("captured undone") }

    assertThat(readEntries("captured")).containsExactly("captured committed")
  }

  @Test
  fun coroutineWithoutScopeIsRefusedWithoutStrictMode() {
    assertThatThrownBy {
          transactions.runGlobal { runBlocking(Dispatchers.IO) { insertEntry(database, "lost") } }
        }
        .hasMessageContaining("TransactionCoroutineContext.captureScope()")

    assertThat(readEntries("lost")).isEmpty()
  }

  @ParameterizedTest
  @EnumSource(ClientType::class)
  fun callOfCoroutineWithoutScopeIsRefused(clientType: ClientType) {
    val name = "unscoped-$clientType"

    assertThatThrownBy {
          transactions.runGlobal { runBlocking(Dispatchers.IO) { callService(clientType, name) } }
        }
        .hasStackTraceContaining("TransactionCoroutineContext.captureScope()")

    assertThat(readEntries(name)).isEmpty()
  }

  @ParameterizedTest
  @EnumSource(ClientType::class)
  fun callOfCoroutineFollowsItsScope(clientType: ClientType) {
    val prefix = "scoped-$clientType"
    fun callOnDispatcher(suffix: String) =
        runBlocking(Dispatchers.IO + captureScope()) { callService(clientType, "$prefix-$suffix") }

    transactions.runGlobal { callOnDispatcher("committed") }
    transactions.runAndRollBack { callOnDispatcher("undone") }
    TransactionContext.openLocalScope().use { callOnDispatcher("local") }

    assertThat(readEntries(prefix)).containsExactlyInAnyOrder("$prefix-committed", "$prefix-local")
  }

  @Test
  fun coroutineWithoutScopeCallsExternalHost() {
    val baseUrl = Applications.getBaseUrl(application).replace("127.0.0.1", "localhost")

    runBlocking(Dispatchers.IO) { callService(ClientType.REST_CLIENT, "external", baseUrl) }

    assertThat(readEntries("external")).containsExactly("external")
  }

  @Test
  fun taskOfCoroutineWithoutScopeIsRefused() {
    val executor = TransactionContext.wrapExecutor { Thread(it).start() }
    fun runTask(task: Runnable) =
        runBlocking(Dispatchers.IO) { CompletableFuture.runAsync(task, executor).join() }

    assertThatThrownBy { runTask { insertEntry(database, "task-write") } }
        .hasMessageContaining("captureScope()")
    assertThatThrownBy { runTask { sendRequest("/blocking/task-call") } }
        .hasMessageContaining("captureScope()")

    assertThat(readEntries("task-")).isEmpty()
  }

  @Test
  fun grpcCallOfCoroutineWithoutScopeIsRefused() {
    val channel =
        object : Channel() {
          override fun authority() = "127.0.0.1:9090"

          override fun <RequestT, ResponseT> newCall(
              method: MethodDescriptor<RequestT, ResponseT>,
              options: CallOptions,
          ): ClientCall<RequestT, ResponseT> = error("The call has reached the channel")
        }
    val marshaller =
        object : MethodDescriptor.Marshaller<InputStream> {
          override fun stream(value: InputStream) = value

          override fun parse(stream: InputStream) = stream
        }
    val method =
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName("Entries/Insert")
            .build()

    assertThatThrownBy {
          runBlocking(Dispatchers.IO) {
            TransactionClientInterceptor().interceptCall(method, CallOptions.DEFAULT, channel)
          }
        }
        .hasMessageContaining("captureScope()")
  }

  @Test
  fun caughtExceptionOfJoinedFunctionRollsBack() {
    transactions.assertRollback {
      runCatching {
        runBlocking {
          entries.runRequired {
            entries.insertEntries("caught")
            error("Intended failure")
          }
        }
      }
    }

    assertThat(readEntries("caught")).isEmpty()
  }

  @Test
  fun suspendingFunctionNeitherBeginsNorLeavesTransaction() {
    val write = suspend { entries.insertEntries("refused") }

    assertThatThrownBy { runBlocking { entries.runRequired(write) } }
        .hasMessageContaining("can only join")
    assertThatThrownBy { transactions.runGlobal { runBlocking { entries.runOutside(write) } } }
        .hasMessageContaining("can only join")

    assertThat(readEntries("refused")).isEmpty()
  }

  @Test
  fun localScopeCoversOnlyTheAnnotatedFunction() {
    runBlocking(Dispatchers.Default) {
      entries.runLocal {
        withContext(Dispatchers.IO) { assertThat(TransactionContext.isInLocalScope()).isTrue() }
      }
      assertThat(TransactionContext.isInLocalScope()).isFalse()
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = [true, false])
  fun coroutineDoesNotJoinTheTransactionThatResumesIt(isUnconfined: Boolean) {
    val dispatcher = if (isUnconfined) Dispatchers.Unconfined else createPropagatingDispatcher()
    val signal = CompletableDeferred<Unit>()
    val write =
        CoroutineScope(dispatcher).async(start = CoroutineStart.UNDISPATCHED) {
          signal.await()
          insertEntry(database, "resumed")
        }

    transactions.assertRollback {
      signal.complete(Unit)
      runBlocking { write.join() }
    }

    assertThatThrownBy { runBlocking { write.await() } }.hasMessageContaining("dependent stage")
    assertThat(readEntries("resumed")).isEmpty()
  }

  @Test
  fun coroutineThatLosesItsScopeAtResumptionIsRefused() {
    val signal = CompletableDeferred<Unit>()
    val write =
        CoroutineScope(createPropagatingDispatcher()).async(start = CoroutineStart.UNDISPATCHED) {
          signal.await()
          insertEntry(database, "late")
        }

    signal.complete(Unit)

    assertThatThrownBy { runBlocking { write.await() } }.hasMessageContaining("captureScope()")
  }

  @Suppress("DEPRECATION") // Spring 7 deprecates RestTemplate, which is still supported.
  private suspend fun callService(
      clientType: ClientType,
      name: String,
      baseUrl: String = Applications.getBaseUrl(application),
  ) {
    val uri = URI.create("$baseUrl/blocking/$name")
    val jdkClient = TransactionalHttpClient.wrap(HttpClient.newHttpClient())
    when (clientType) {
      ClientType.REST_CLIENT -> {
        val client = application.getBean(RestClient.Builder::class.java).build()
        client.post().uri(uri).retrieve().toBodilessEntity()
      }
      ClientType.INTERCEPTED_TEMPLATE -> {
        val template = RestTemplate()
        template.interceptors.add { request, body, execution -> execution.execute(request, body) }
        TransactionRequestInterceptor.addTo(template)
        template.postForLocation(uri, null)
      }
      ClientType.WEB_CLIENT -> {
        val builder = WebClient.builder().clientConnector(JdkClientHttpConnector(jdkClient))
        val client = TransactionExchangeFilter.addTo(builder).build()
        client.post().uri(uri).retrieve().toBodilessEntity().awaitSingle()
      }
      ClientType.JDK_CLIENT -> {
        val request = HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build()
        jdkClient.send(request, HttpResponse.BodyHandlers.discarding())
      }
      ClientType.FEIGN -> {
        val builder = Feign.builder().addCapability(TransactionCapability())
        builder.target(EntryClient::class.java, baseUrl).insertEntry(name)
      }
    }
  }

  private fun createPropagatingDispatcher() =
      TransactionContext.wrapExecutor { Thread(it).start() }.asCoroutineDispatcher()

  private fun readEntries(prefix: String) =
      readSettledEntries(database).filter { it.startsWith(prefix) }

  private fun sendRequest(path: String) {
    val client = application.getBean(RestClient.Builder::class.java).build()
    client.post().uri(Applications.getBaseUrl(application) + path).retrieve().toBodilessEntity()
  }
}
