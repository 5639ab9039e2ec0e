package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** What a node refuses before it starts. */
class NodeCommandTest {
  @Test
  @EnabledIfSystemProperty(named = "sun.jnu.encoding", matches = "UTF-8")
  void aFolderInWhichTheCatalogCouldNeverOpenIsRefused(@TempDir Path folder) {
    // The rate is refused next, so that no node starts either way.
    Ran ran = Ran.cutcheck("node", "--data", folder.resolve("😀"), "--copies=1", "--repair-rate=0");

    assertThat(ran.exit()).isEqualTo(2);
    assertThat(ran.err()).contains("emoji");
  }
}
