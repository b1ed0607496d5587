package dev.quorate.jdbc.internal.dialect.mysql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.product.TableName;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class GrantsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | GRANT ALL PRIVILEGES ON *.* TO a
          true  | GRANT SELECT, TRIGGER ON `my_shop`.* TO a
          true  | GRANT TRIGGER ON `my\\_%`.* TO a
          true  | GRANT SELECT (`id`, `code`), TRIGGER ON "my_shop"."stock" TO a
          true  | GRANT SELECT ON `my_shop`.* TO a;GRANT TRIGGER ON `my_shop`.* TO role
          false | GRANT SELECT (id, TRIGGER, code) ON `my_shop`.`stock` TO a
          false | GRANT TRIGGER ON `my_shop`.`line` TO a
          false | GRANT TRIGGER ON `my\\%`.* TO a
          false | GRANT TRIGGER ON `my%`.* TO a;GRANT SELECT ON `my_shop`.* TO a
          false | GRANT TRIGGER ON *.* TO a;REVOKE TRIGGER ON `my_shop`.* FROM a
          false | GRANT ALL PRIVILEGES ON PROCEDURE `my_shop`.`stock` TO a
          """)
  void findsTriggerPrivilege(boolean isExpected, String lines) {
    assertThat(parseGrants(lines).hasTablePrivilege("TRIGGER", new TableName("my_shop", "stock")))
        .isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | GRANT SELECT, REFERENCES ON *.* TO a
          false | GRANT USAGE ON *.* TO a;GRANT ALL PRIVILEGES ON `*`.* TO a
          true  | GRANT REFERENCES ON *.* TO a;REVOKE INSERT, REFERENCES ON "mysql".* FROM a;REVOKE REFERENCES ON `sys`.* FROM a
          false | GRANT REFERENCES ON *.* TO a;REVOKE REFERENCES ON `other`.* FROM a
          """)
  void findsGlobalPrivilege(boolean isExpected, String lines) {
    assertThat(parseGrants(lines).hasGlobalPrivilege("REFERENCES")).isEqualTo(isExpected);
  }

  private static Grants parseGrants(String lines) {
    return new Grants(List.of(lines.split(";", -1)));
  }
}
