package io.cutcheck.previous.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.Version;
import org.junit.jupiter.api.Test;

/** Keeps an upgrade of Curator or ZooKeeper from passing without a review of INTERNALS.md. */
class ClientInternalsListTest {
  @Test
  void theListWasReviewedAgainstTheVersionsInUse() throws IOException {
    String curator = CuratorFramework.class.getPackage().getImplementationVersion();
    String zooKeeper = Version.getVersion().split("-")[0];
    assertThat(Files.readString(Path.of("INTERNALS.md")))
        .as("go through INTERNALS.md before upgrading")
        .contains("Reviewed against Curator " + curator + " and ZooKeeper " + zooKeeper + ".");
  }
}
