package io.cutcheck.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaConstructorCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The house rules: data moves one way, and each module knows only what its job needs. */
class ArchitectureTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.cutcheck");

  /** Plain columns, audited indexes, a hash table, and what it takes to read a run. */
  private static final String SHARED_WITH_THE_CHECKER =
      """
      (?x) (Variable|MapVariable|Field|Strings):(name|type|size|get|first|state|value|message
                                                |carriers|key|isRemoval|keyCount|keyCode|hasIntegerKeys)
      | Events:(count|first|processCount|processOf)
      | Labels:codeOf
      | Messages:(count|deliveries|destination|duplicateCount|firstReceipts|firstSent|receiveEvent
                 |received|sendEvent|sendsReceived)
      | Timestamps:(allFixedPoint|exact|firstBeyond64Bits|firstIncomparable|floorAt|floorOf
                   |fractionOf|has)
      | TimestampRanks:(count|example|of)
      | Trace:(events|fields|labels|maps|messages|order|processNames|ranks|sealed|strings
              |timestampRanks|timestamps|variables)
      | (HybridTable|ValueType|Traces|RunSource|IgnoredFiles|Limits|RejectedRun|Problem|Code
        |StoredDoubts):.*
      """;

  /**
   * Only the first class may have columns added, and it audits the run that comes back. That audit
   * covers the flag which the second reads.
   */
  private static final String SHARED_UNDER_AUDIT =
      """
      (?x) ComputedColumns>(AddedColumns?:(<init>|add|assign|build|put|remove|strings)|Strings:add)
      | MapChanges>MapVariable:hasDeclaredStringKeys
      """;

  @Test
  void modulesKnowOnlyThoseBeforeThem() {
    var modules = layeredArchitecture().consideringOnlyDependenciesInLayers();
    for (String module :
        "trace query maxsat detect verify generate importer log convert testkit check view cli"
            .split(" ")) {
      modules = modules.layer(module).definedBy("io.cutcheck." + module + "..");
    }
    modules
        .layer("cluster")
        .definedBy("io.cutcheck.cluster..")
        .whereLayer("trace")
        .mayNotAccessAnyLayer()
        .whereLayer("maxsat")
        .mayNotAccessAnyLayer()
        .whereLayer("log")
        .mayNotAccessAnyLayer()
        .whereLayer("convert")
        .mayOnlyAccessLayers("trace", "log")
        .whereLayer("importer")
        .mayOnlyAccessLayers("trace")
        .whereLayer("query")
        .mayOnlyAccessLayers("trace")
        .whereLayer("detect")
        .mayOnlyAccessLayers("trace", "query", "maxsat")
        .whereLayer("verify")
        .mayOnlyAccessLayers("trace", "query", "maxsat")
        .whereLayer("generate")
        .mayOnlyAccessLayers("trace", "query")
        .whereLayer("testkit")
        .mayOnlyAccessLayers("trace", "query")
        .whereLayer("testkit")
        .mayNotBeAccessedByAnyLayer()
        .whereLayer("check")
        .mayOnlyAccessLayers("trace", "query", "detect", "verify")
        .whereLayer("view")
        .mayOnlyAccessLayers("trace", "query", "check")
        .whereLayer("cli")
        .mayNotBeAccessedByAnyLayer()
        .check(PRODUCT);
  }

  /** A package may use the types of the one above it, but never a neighbour that uses it. */
  @Test
  void neighbouringPackagesFormNoCycle() {
    slices().matching("io.cutcheck.(*).(*)..").should().beFreeOfCycles().check(PRODUCT);
    slices().matching("io.cutcheck.detect.search.(*)..").should().beFreeOfCycles().check(PRODUCT);
    for (String module : List.of("catalog", "gate", "keeper", "store")) {
      slices().matching("..cluster." + module + ".(*)..").should().beFreeOfCycles().check(PRODUCT);
    }
  }

  /** A witness is trusted on the word of this one package, the run and the query's syntax. */
  @Test
  void theWitnessEvaluatorUsesNoOtherPartOfTheChecker() {
    noClasses()
        .that()
        .resideInAPackage("io.cutcheck.verify.witness")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.cutcheck\\.verify\\.(?!witness\\.|run\\.(Run|MapChanges)\\b).*")
        .check(PRODUCT);
  }

  /** No audit covers these, so a slip in one must mislead the engine alone. */
  @Test
  void theCheckerUsesNoneOfTheEnginesLookups() {
    noClasses()
        .that()
        .resideInAPackage("io.cutcheck.verify..")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it is more than a plain column",
                (JavaAccess<?> access) ->
                    access.getTargetOwner().getPackageName().startsWith("io.cutcheck.trace")
                        && !targetOf(access).matches(SHARED_WITH_THE_CHECKER)
                        && !(access.getOriginOwner().getSimpleName() + ">" + targetOf(access))
                            .matches(SHARED_UNDER_AUDIT)))
        .check(PRODUCT);
  }

  private static String targetOf(JavaAccess<?> access) {
    return access.getTargetOwner().getSimpleName() + ":" + access.getName();
  }

  @Test
  void everyVerdictComesThroughTheChecker() {
    noClasses()
        .that()
        .resideInAnyPackage("io.cutcheck.cluster..", "io.cutcheck.cli..")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.cutcheck\\.detect\\.(Detector|Decision).*")
        .check(PRODUCT);
  }

  @Test
  void detectionKnowsNoFilesNoNetworkAndNoClock() {
    noClasses()
        .that()
        .resideInAPackage("io.cutcheck.detect..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.nio.file..", "java.net..", "java.time..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(PRODUCT);
  }

  /** Otherwise the simulation could not run them in virtual time. */
  @Test
  void theClustersRulesTakeTimeAndThreadsFromTheirSeams() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "..cluster.archive..",
            "..cluster.catalog..",
            "..cluster.keeper..",
            "..cluster.peer..",
            "..cluster.store..")
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethodWhere(
            target(nameMatching("sleep|startVirtualThread|ofVirtual|ofPlatform"))
                .and(target(owner(type(Thread.class)))))
        .check(PRODUCT);
  }

  @Test
  void onlyTheMigrationConvertsRowsAndOnlyTheNodeKnowsOfIt() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..cluster.migration..")
        .should()
        .callConstructorWhere(target(owner(nameMatching(".*\\.RowConversion"))))
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackages("..cluster.migration..", "io.cutcheck.cluster")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("..cluster.migration..")
        .check(PRODUCT);
  }

  @Test
  void zooKeeperStaysBehindItsModules() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "..cluster.zookeeper..",
            "..cluster.coordination..",
            "..cluster.keeper..",
            "..cluster.migration..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.zookeeper..", "org.apache.curator..")
        .check(PRODUCT);
  }

  /**
   * A subtype's initialisation waits for that of its superclass, or of an interface with default
   * methods. If that in turn makes a subtype, two threads that start at once wait for each other
   * for ever.
   */
  @Test
  void noClassMakesItsOwnSubtypeWhileItIsInitialised() {
    assertThat(
            PRODUCT.stream()
                .filter(type -> !type.isEnum() && isInitialisedBySubtypes(type))
                .flatMap(type -> type.getStaticInitializer().stream())
                .flatMap(initializer -> initializer.getConstructorCallsFromSelf().stream())
                .filter(
                    call ->
                        call.getOriginOwner().getAllSubclasses().contains(call.getTargetOwner()))
                .filter(
                    call ->
                        call.getTargetOwner().getAccessesToSelf().stream()
                            .anyMatch(
                                use ->
                                    !use.getOrigin().equals(call.getOrigin())
                                        && !use.getOriginOwner().equals(call.getTargetOwner())))
                .map(JavaConstructorCall::getDescription))
        .isEmpty();
  }

  private static boolean isInitialisedBySubtypes(JavaClass type) {
    return !type.isInterface()
        || type.getMethods().stream()
            .anyMatch(
                method ->
                    Collections.disjoint(
                        method.getModifiers(), Set.of(JavaModifier.ABSTRACT, JavaModifier.STATIC)));
  }

  @Test
  void onlyTheCommandLinePrintsOrExits() {
    noClasses()
        .that()
        .resideOutsideOfPackage("io.cutcheck.cli..")
        .should()
        .accessField(System.class, "out")
        .orShould()
        .callMethod(System.class, "exit", int.class)
        .check(PRODUCT);
  }

  @Test
  void everyPackageSaysWhatItIsFor() throws IOException {
    List<Path> roots = sourceRoots();
    assertThat(PRODUCT.stream().map(JavaClass::getPackageName).distinct())
        .allSatisfy(
            name -> {
              String file = name.replace('.', '/') + "/package-info.java";
              assertThat(roots).as(file).anyMatch(root -> Files.exists(root.resolve(file)));
            });
  }

  private static List<Path> sourceRoots() throws IOException {
    try (Stream<Path> folders = Files.walk(Ran.REPOSITORY, 3)) {
      return folders.map(folder -> folder.resolve("src/main/java")).toList();
    }
  }
}
