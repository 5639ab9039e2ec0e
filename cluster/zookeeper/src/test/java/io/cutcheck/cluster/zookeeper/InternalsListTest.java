package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.Version;
import org.junit.jupiter.api.Test;

/** Keeps INTERNALS.md true, so that an upgrade of ZooKeeper can't pass without a review. */
class InternalsListTest {
  private static final Path LIST = Path.of("INTERNALS.md");

  @Test
  void theListWasReviewedAgainstTheVersionInUse() throws IOException {
    String version = Version.getVersion().split("-")[0];
    assertThat(Files.readString(LIST))
        .as("go through %s before upgrading", LIST)
        .contains("Reviewed against ZooKeeper " + version + ".");
  }

  @Test
  void theListNamesEveryInternalTypeInUse() throws IOException {
    List<String> used =
        new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackagesOf(EmbeddedServer.class)
                .stream()
                .flatMap(ours -> ours.getDirectDependenciesFromSelf().stream())
                .map(dependency -> dependency.getTargetClass().getBaseComponentType().getName())
                .filter(
                    name ->
                        name.matches("org\\.apache\\.(jute|zookeeper\\.(server|txn|util))\\..*"))
                .map(name -> "`" + name.replaceAll(".*\\.|\\$.*", "") + "`")
                .distinct()
                .toList();
    assertThat(used).hasSizeGreaterThan(20);
    assertThat(Files.readString(LIST)).contains(used);
  }
}
