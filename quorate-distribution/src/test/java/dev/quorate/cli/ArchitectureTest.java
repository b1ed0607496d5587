package dev.quorate.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.RowKey;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dependency directions of the modules, and the determinism that the simulator relies on. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.quorate");

  private static final DescribedPredicate<JavaClass> JDBC_CORE =
      JavaClass.Predicates.resideInAnyPackage(
              "dev.quorate.jdbc.internal.core", "dev.quorate.jdbc.internal.product")
          .or(
              JavaClass.Predicates.belongToAnyOf(
                  DataSourceOptions.class, QuorateConnection.class, RowKey.class));

  @ParameterizedTest
  @CsvSource({
    "protocol, ''",
    "client, protocol",
    "jdbc, protocol client",
    "raft, ''",
    "coordinator, protocol",
    "server, protocol raft coordinator",
    "cli, protocol client jdbc raft coordinator server",
    "gateway, cli protocol client jdbc server",
    "testkit, cli protocol client jdbc raft coordinator server testdatabases",
  })
  void moduleDependsOnlyOnLowerModules(String module, String lowerModules) {
    String[] allowedPackages =
        Stream.concat(Stream.of(module), Arrays.stream(lowerModules.split(" ")))
            .filter(name -> !name.isEmpty())
            .map(name -> "dev.quorate." + name + "..")
            .toArray(String[]::new);
    DescribedPredicate<JavaClass> isAllowed =
        JavaClass.Predicates.resideOutsideOfPackage("dev.quorate..")
            .or(JavaClass.Predicates.resideInAnyPackage(allowedPackages));
    classes()
        .that()
        .resideInAPackage("dev.quorate." + module + "..")
        .should()
        .onlyDependOnClassesThat(isAllowed)
        .check(CLASSES);
  }

  /** The undo wrapper has all packages that belong to neither the core nor a listed kind. */
  @ParameterizedTest
  @ValueSource(strings = {"tcc", "outbox", "prepared"})
  void kindOfBranchDependsOnlyOnJdbcCore(String kind) {
    DescribedPredicate<JavaClass> isOfKind =
        JavaClass.Predicates.resideInAnyPackage(
            "dev.quorate.jdbc." + kind + "..", "dev.quorate.jdbc.internal." + kind + "..");
    classes()
        .that(isOfKind.or(JDBC_CORE))
        .should()
        .onlyDependOnClassesThat(
            isOfKind
                .or(JDBC_CORE)
                .or(JavaClass.Predicates.resideOutsideOfPackage("dev.quorate.jdbc..")))
        .check(CLASSES);
    noClasses()
        .that(
            JavaClass.Predicates.resideInAPackage("dev.quorate.jdbc..")
                .and(DescribedPredicate.not(isOfKind)))
        .and()
        .resideOutsideOfPackage("dev.quorate.jdbc.internal.repair")
        .should()
        .dependOnClassesThat(isOfKind)
        .check(CLASSES);
  }

  /** The public package of an SDK module is exempt: it declares types and wires its internals. */
  @Test
  void packagesAreFreeOfCycles() {
    slices()
        .matching("dev.quorate.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            JavaClass.Predicates.resideInAnyPackage(
                "dev.quorate.client", "dev.quorate.jdbc", "dev.quorate.spring"),
            JavaClass.Predicates.resideInAPackage("dev.quorate.*.internal.."))
        .check(CLASSES);
  }

  @Test
  void stateMachinesUseNoSocketsOrClocks() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.quorate.raft..", "dev.quorate.coordinator..")
        .and()
        .resideOutsideOfPackage("dev.quorate.raft.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("io.netty..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Thread.class)
        .check(CLASSES);
  }
}
