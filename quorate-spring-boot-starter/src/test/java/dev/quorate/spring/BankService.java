package dev.quorate.spring;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.GlobalTransactional.Propagation;
import dev.quorate.spring.Transactions.IntendedFailure;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.Id;
import jakarta.persistence.LockModeType;
import jakarta.persistence.Version;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ibatis.annotations.Mapper;
import org.apache.ibatis.annotations.Select;
import org.apache.ibatis.annotations.Update;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.client.JdkClientHttpRequestFactory;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.retry.annotation.Backoff;
import org.springframework.retry.annotation.EnableRetry;
import org.springframework.retry.annotation.Retryable;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.TransactionDefinition;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;

/** A bank that reads a balance, adds to it in Java, and writes the sum. */
@EnableAutoConfiguration
@EnableRetry
@Import(WebSecurity.class)
@RestController
class BankService {
  /** Each of them prevents lost updates on a database without Quorate. */
  enum Style {
    JPA_VERSION,
    JPA_VERSION_OF_DETACHED_ENTITY,
    JPA_PESSIMISTIC_LOCK,
    JPA_APPLICATION_LOCK,
    MYBATIS_SERIALIZABLE,
    JDBC_FOR_UPDATE
  }

  @Entity(name = "account")
  public static class Account {
    @Id int id;
    long balance;
  }

  @Entity(name = "versioned_account")
  public static class VersionedAccount {
    @Id int id;
    long balance;
    @Version int version;
  }

  @Mapper
  public interface AccountMapper {
    @Select("SELECT balance FROM account WHERE id = #{id}")
    long readBalance(int id);

    @Update("UPDATE account SET balance = #{balance} WHERE id = #{id}")
    void writeBalance(int id, long balance);
  }

  private final Map<Integer, Object> accountLocks = new ConcurrentHashMap<>();

  @Autowired private EntityManager entities;
  @Autowired private AccountMapper mapper;
  @Autowired private JdbcTemplate jdbc;
  @Autowired private PlatformTransactionManager transactionManager;
  @Autowired private RestClient http;

  @Bean
  static PersistenceManagedTypes managedTypes() {
    return PersistenceManagedTypes.of(Account.class.getName(), VersionedAccount.class.getName());
  }

  @Bean
  static RestClient restClient() {
    return RestClient.builder().requestFactory(new JdkClientHttpRequestFactory()).build();
  }

  @Retryable(
      noRetryFor = IntendedFailure.class,
      maxAttempts = 100,
      backoff = @Backoff(delay = 5, multiplier = 2, maxDelay = 500, random = true))
  @GlobalTransactional
  public void transferAmount(List<String> postingUrls, boolean shouldFail, Runnable attemptCounter)
      throws IntendedFailure {
    attemptCounter.run();
    postingUrls.forEach(url -> http.post().uri(url).retrieve().toBodilessEntity());
    if (shouldFail) {
      throw new IntendedFailure();
    }
  }

  @PostMapping("/{style}/{id}/{amount}")
  @GlobalTransactional(propagation = Propagation.MANDATORY)
  public void postAmount(
      @PathVariable Style style, @PathVariable int id, @PathVariable long amount) {
    switch (style) {
      case JPA_VERSION ->
          runLocal(() -> entities.find(VersionedAccount.class, id).balance += amount);
      case JPA_VERSION_OF_DETACHED_ENTITY -> {
        VersionedAccount account = readOutsideTransaction(id);
        account.balance += amount;
        runLocal(() -> entities.merge(account));
      }
      case JPA_PESSIMISTIC_LOCK ->
          runLocal(
              () ->
                  entities.find(Account.class, id, LockModeType.PESSIMISTIC_WRITE).balance +=
                      amount);
      case JPA_APPLICATION_LOCK -> {
        synchronized (accountLocks.computeIfAbsent(id, key -> new Object())) {
          runLocal(() -> entities.find(Account.class, id).balance += amount);
        }
      }
      case MYBATIS_SERIALIZABLE -> {
        TransactionTemplate serializable = new TransactionTemplate(transactionManager);
        serializable.setIsolationLevel(TransactionDefinition.ISOLATION_SERIALIZABLE);
        serializable.executeWithoutResult(
            status -> mapper.writeBalance(id, mapper.readBalance(id) + amount));
      }
      case JDBC_FOR_UPDATE ->
          runLocal(
              () -> {
                long balance =
                    jdbc.queryForObject(
                        "SELECT balance FROM account WHERE id = ? FOR UPDATE", Long.class, id);
                jdbc.update("UPDATE account SET balance = ? WHERE id = ?", balance + amount, id);
              });
    }
  }

  /** Stands for an earlier request, such as the one that filled an edit form. */
  private VersionedAccount readOutsideTransaction(int id) {
    try (TransactionContext.Scope ignored = TransactionContext.join(null);
        EntityManager reader = entities.getEntityManagerFactory().createEntityManager()) {
      return reader.find(VersionedAccount.class, id);
    }
  }

  private void runLocal(Runnable work) {
    new TransactionTemplate(transactionManager).executeWithoutResult(status -> work.run());
  }
}
