package dev.quorate.junit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import java.time.Duration;
import java.util.List;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.Test;
import org.springframework.aop.framework.ProxyFactory;

class FailingCommitsTest {
  @Test
  void invisibleCommitSatisfiesUnknownCommit() {
    MethodInterceptor invisibleCommit =
        call ->
            switch (call.getMethod().getName()) {
              case "getId" -> 1L;
              case "hasInvisibleWrites" -> true;
              default -> throw new CommitNotVisibleException(1, List.of());
            };
    GlobalTransaction transaction = ProxyFactory.getProxy(GlobalTransaction.class, invisibleCommit);
    FailingCommits commits = new FailingCommits();
    QuorateClient client =
        commits.wrapClient(
            ProxyFactory.getProxy(QuorateClient.class, (MethodInterceptor) call -> transaction));
    commits.getFailures().add(CommitFailure.UNKNOWN_COMMIT);

    assertThatThrownBy(client.begin(Duration.ofMinutes(1))::commit)
        .isInstanceOf(OutcomeUnknownException.class);
  }
}
