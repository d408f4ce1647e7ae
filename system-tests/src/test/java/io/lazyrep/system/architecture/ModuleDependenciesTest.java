package io.lazyrep.system.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.lazyrep.certifier.Certifier;
import io.lazyrep.dispatcher.Dispatcher;
import io.lazyrep.replica.Replica;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ModuleDependenciesTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages("io.lazyrep");

  /** Each module's package below {@code io.lazyrep}, and the modules that it may use. */
  private static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          Map.entry("core", List.of()),
          Map.entry("sql", List.of()),
          Map.entry("transport", List.of("core")),
          Map.entry("pgwire", List.of("core")),
          Map.entry("certifier", List.of("core", "transport")),
          Map.entry("dispatcher", List.of("core", "transport", "pgwire", "sql")),
          Map.entry("replica", List.of("core", "transport", "sql")),
          Map.entry("engine.postgres", List.of("core", "transport", "pgwire", "sql", "replica")),
          Map.entry("engine.h2", List.of("core", "transport", "pgwire", "sql", "replica")),
          Map.entry("bench", List.of()),
          Map.entry("check", List.of("bench")));

  @Test
  void modulesUseOnlyTheirAllowedDependencies() {
    var architecture =
        layeredArchitecture()
            .consideringOnlyDependenciesInLayers()
            .layer("cli")
            .definedBy("io.lazyrep.cli..");
    for (String module : ALLOWED_DEPENDENCIES.keySet()) {
      architecture = architecture.layer(module).definedBy("io.lazyrep." + module + "..");
    }
    for (var module : ALLOWED_DEPENDENCIES.entrySet()) {
      var layer = architecture.whereLayer(module.getKey());
      architecture =
          module.getValue().isEmpty()
              ? layer.mayNotAccessAnyLayer()
              : layer.mayOnlyAccessLayers(module.getValue().toArray(String[]::new));
    }
    architecture.ensureAllClassesAreContainedInArchitecture().check(PRODUCT);
  }

  @Test
  void dispatcherPackagesAreFreeOfCycles() {
    slices().matching("io.lazyrep.dispatcher.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void postgresEnginePackagesAreFreeOfCycles() {
    slices()
        .matching("io.lazyrep.engine.(**)")
        .should()
        .beFreeOfCycles()
        .check(PRODUCT.that(resideInAPackage("io.lazyrep.engine.postgres..")));
  }

  @Test
  void h2AndTheRaftLibraryEachStayInOneModule() {
    assertOnlyUser("io.lazyrep.engine.h2..", "org.h2..");
    assertOnlyUser("io.lazyrep.certifier..", "com.alipay..");
  }

  /**
   * A simulation replaces the network and the clock, so protocol classes get both from a Reactor.
   */
  @Test
  void protocolClassesUseNeitherTheTransportNorTheSystemClock() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.lazyrep.certifier..", "io.lazyrep.dispatcher..", "io.lazyrep.replica..")
        .and()
        .resideOutsideOfPackages(
            "io.lazyrep.certifier.consensus..",
            "io.lazyrep.replica.engine..",
            "io.lazyrep.replica.sequence..")
        .and(not(belongToAnyOf(Certifier.class, Dispatcher.class, Replica.class)))
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.lazyrep.transport..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(PRODUCT);
  }

  private static void assertOnlyUser(String userPackage, String libraryPackage) {
    noClasses()
        .that()
        .resideOutsideOfPackage(userPackage)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(PRODUCT);
  }
}
