package io.cutcheck.cluster.migration;

import static io.cutcheck.cluster.migration.OldCatalog.runPath;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class OldCatalogCheckTest {
  private static final String FIXTURE = "io.cutcheck.cluster.migration.Fixture#";

  @TempDir Path folder;

  interface Loss {
    void inflict(Fixture fixture) throws Exception;
  }

  @ParameterizedTest
  @MethodSource(FIXTURE + "all")
  void aCatalogThatWasOnlyKilledIsSound(String name) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      assertThatCode(fixture::audit).doesNotThrowAnyException();
    }
  }

  @ParameterizedTest
  @MethodSource(FIXTURE + "withManifests")
  void aRestoredOneIsRefusedWithItsCure(String name) throws Exception {
    try (var fixture = new Fixture(name, folder, "earlier/keeper-%d")) {
      assertThatThrownBy(fixture::audit)
          .isInstanceOf(UpgradeRefused.class)
          .hasMessageContaining("cluster rebuild");
    }
  }

  static Stream<Arguments> losses() {
    return Stream.of("5939ae0c-disks", "5939ae0c-bucket")
        .flatMap(
            name ->
                Stream.of(
                    loss(name, "the run late", it -> it.delete(runPath("late"))),
                    loss(
                        name,
                        "check other of the run alone",
                        it -> it.delete(runPath("alone") + "/other")),
                    loss(
                        name,
                        "check nightly of the run late",
                        it ->
                            it.edit(
                                runPath("late") + "/nightly",
                                check -> check.put("statuses", "rrr"))),
                    loss(
                        name,
                        "check slow of the run cancelled",
                        it ->
                            it.edit(
                                runPath("cancelled") + "/slow", check -> check.put("turns", 0))),
                    loss(
                        name,
                        "batch of the run monday-1",
                        it ->
                            it.edit(
                                runPath("monday-1"), run -> run.putArray("batches").add("monday"))),
                    loss(
                        name,
                        "batch of the run monday-4",
                        it ->
                            it.edit(
                                runPath("monday-4"),
                                run -> run.withObject("annotations").put("pinChanges", 1))),
                    loss(
                        name,
                        "batch of the run alone",
                        it ->
                            it.edit(
                                runPath("alone"),
                                run -> run.withObject("annotations").remove("tags"))),
                    loss(name, "the suite retired@v2", it -> it.delete("/suites/retired@v2")),
                    loss(
                        name,
                        "a change to the issue",
                        it ->
                            it.delete(
                                it.catalog
                                    .tree()
                                    .paths("/issues")
                                    .filter(path -> path.endsWith(".merge"))
                                    .findFirst()
                                    .orElseThrow())),
                    loss(
                        name,
                        "a rejection in the batch only-rejected",
                        OldCatalogCheckTest::loseRejection)));
  }

  private static void loseRejection(Fixture fixture) throws Exception {
    fixture.delete("/batches/only-rejected");
    var tree = fixture.catalog.tree();
    for (String path : tree.paths("/deleted").flatMap(tree::paths).toList()) {
      if (path.endsWith(",only-rejected")) {
        fixture.delete(path);
      }
    }
  }

  private static Arguments loss(String name, String message, Loss loss) {
    return Arguments.of(name, message, loss);
  }

  @ParameterizedTest(name = "{0}: {1}")
  @MethodSource("losses")
  void aSingleLostCallIsNoticed(String name, String message, Loss loss) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      loss.inflict(fixture);

      assertThatThrownBy(fixture::audit)
          .isInstanceOf(UpgradeRefused.class)
          .hasMessageContaining(message);
    }
  }

  /** The run is back as it was, and its name's deletion is known only to the notes. */
  @Test
  void aLostDeletionIsNoticed() throws Exception {
    try (var fixture = new Fixture("5939ae0c-disks", folder)) {
      long deleted = fixture.catalog.tombstone("reused").nonces().getFirst();
      fixture.edit(runPath("reused"), run -> run.put("nonce", deleted));

      assertThatThrownBy(fixture::audit).hasMessageContaining("the deletion of the run reused");
    }
  }

  /** A node that was down has the manifests of runs that have been deleted or changed since. */
  @ParameterizedTest
  @ValueSource(strings = {"0a21eca-disks", "54240ace-disks", "5939ae0c-disks"})
  void aStaleDiskIsNoObstacle(String name) throws Exception {
    try (var fixture = new Fixture(name, folder)) {
      Path manifests = fixture.disk(0).store().resolve("manifests");
      try (Stream<Path> stale = Files.list(folder.resolve("earlier/manifests"))) {
        for (Path file : stale.toList()) {
          Files.copy(
              file, manifests.resolve(file.getFileName()), StandardCopyOption.REPLACE_EXISTING);
        }
      }

      assertThat(manifests.resolve("dropped")).exists();
      assertThatCode(fixture::audit).doesNotThrowAnyException();
    }
  }

  @Test
  void anotherCatalogsDiskIsRefused() throws Exception {
    try (var fixture = new Fixture("d6bdd11-disks", folder)) {
      Path store = fixture.disk(1).store();
      Files.move(
          store.resolve("catalog-" + fixture.id()), store.resolve("catalog-" + "0".repeat(36)));

      assertThatThrownBy(fixture::audit).hasMessageContaining("node-1 is of another catalog");
    }
  }

  @Test
  void anOldCopyOfTheBucketIsRefused() throws Exception {
    try (var fixture = new Fixture("5939ae0c-bucket", folder)) {
      fixture.bucket.objects().keySet().removeIf(key -> key.startsWith("counts/"));

      assertThatThrownBy(fixture::audit).hasMessageContaining("--store-endpoint");
    }
  }
}
