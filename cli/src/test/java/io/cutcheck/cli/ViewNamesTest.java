package io.cutcheck.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cli.server.ViewCommand;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The names under which {@code view} shows runs. */
class ViewNamesTest {
  @Test
  void noRunTakesAnothersPlace(@TempDir Path folder) throws Exception {
    var runs = new ArrayList<Path>();
    for (String run : List.of("x/a", "x/a@3", "y/a")) {
      runs.add(Files.createDirectories(folder.resolve(run)));
    }

    assertThat(ViewCommand.named(runs).values()).containsExactlyElementsOf(runs);
  }
}
