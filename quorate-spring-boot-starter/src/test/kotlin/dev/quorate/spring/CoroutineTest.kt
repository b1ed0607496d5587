package dev.quorate.spring

import dev.quorate.client.TransactionContext
import dev.quorate.spring.Applications.insertEntry
import dev.quorate.spring.Applications.readSettledEntries
import dev.quorate.spring.GlobalTransactional.Propagation
import dev.quorate.spring.executor.TransactionCoroutineContext.captureScope
import java.nio.file.Path
import javax.sql.DataSource
import kotlinx.coroutines.CompletableDeferred
import kotlinx.coroutines.CoroutineScope
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.asCoroutineDispatcher
import kotlinx.coroutines.async
import kotlinx.coroutines.delay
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
import org.junit.jupiter.params.provider.ValueSource
import org.springframework.boot.autoconfigure.EnableAutoConfiguration
import org.springframework.context.ConfigurableApplicationContext
import org.springframework.context.annotation.Bean
import org.springframework.context.annotation.Import
import org.springframework.security.config.annotation.web.builders.HttpSecurity
import org.springframework.security.web.SecurityFilterChain
import org.springframework.web.bind.annotation.PathVariable
import org.springframework.web.bind.annotation.PostMapping
import org.springframework.web.bind.annotation.RestController
import org.springframework.web.client.RestClient

/** Coroutines in a service with `strict=false`, which calls itself as a participant. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
internal class CoroutineTest {
  private lateinit var application: ConfigurableApplicationContext
  private lateinit var transactions: Transactions
  private lateinit var database: DataSource
  private lateinit var entries: Entries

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
            "quorate.participant-hosts=127.0.0.1")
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

  private fun createPropagatingDispatcher() =
      TransactionContext.wrapExecutor { Thread(it).start() }.asCoroutineDispatcher()

  private fun readEntries(prefix: String) =
      readSettledEntries(database).filter { it.startsWith(prefix) }

  private fun sendRequest(path: String) {
    val client = application.getBean(RestClient.Builder::class.java).build()
    client.post().uri(Applications.getBaseUrl(application) + path).retrieve().toBodilessEntity()
  }
}
