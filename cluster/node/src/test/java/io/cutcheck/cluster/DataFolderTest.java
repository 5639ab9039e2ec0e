package io.cutcheck.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.store.scratch.ScratchFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node deletes only files that it has made. */
class DataFolderTest {
  private static final String HASH = "ab".repeat(32);

  @TempDir private Path data;

  @Test
  void onlyANodesOwnLeftoversAreRemoved() throws IOException {
    List<Path> theirs =
        make("tmp/notes.txt", "tmp/thesis/spool-1", "tmp/spool-old", "work/notes.txt");
    DataFolder.claim(data).close();
    Files.write(data.resolve("probe"), new byte[1]);
    make(
        "tmp/spool-1",
        "tmp/spool-2/a.jsonl",
        "tmp/cutcheck-123.spill",
        "tmp/." + UUID.randomUUID());

    DataFolder.claim(data).close();
    new ScratchFolder(data.resolve("tmp"), 0);

    assertThat(theirs).allMatch(Files::exists);
    assertThat(data.resolve("tmp").toFile().list())
        .containsOnly("notes.txt", "thesis", "spool-old");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "probe",
        "tmp/spool-1",
        "keeper/notes",
        "keeper.damaged/notes",
        "store/runs/monday/notes",
        "store/manifests/notes",
        "store/set-aside/monday/notes",
        "store/shared-records"
      })
  void aFolderWithSomebodysFileUnderANodesNameIsRefused(String name) throws IOException {
    make(name);
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(() -> DataFolder.claim(data))
          .hasMessageContaining(name + " was not made by a node");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"lock", "store/catalog-spring"})
  void anEmptyFileDoesNotMakeAFolderANodes(String name) throws IOException {
    Files.write(make(name).getFirst(), new byte[0]);
    make("tmp/spool-1");

    assertThatThrownBy(() -> DataFolder.claim(data)).hasMessageContaining("not made by a node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"rows/2024/notes", "archive/notes", "heard/notes"})
  void norIsAFileUnderANameThatWasFreeForAnOlderNode(String name) throws IOException {
    DataFolder.claim(data).close();
    Files.write(data.resolve("probe"), new byte[1]);
    make("tmp/spool-1", "store/catalog-" + UUID.randomUUID(), name);

    assertThatThrownBy(() -> DataFolder.claim(data)).hasMessageContaining("not made by a node");
  }

  @Test
  void whatWasCopiedFromANodeIsTaken() throws IOException {
    for (List<String> names :
        List.of(
            List.of("keeper/seal", "keeper/id"),
            List.of("store/runs/r/" + HASH, "store/manifests/r"),
            List.of("store/catalog-" + UUID.randomUUID(), "store/shared-records", "tmp/spool-1"),
            List.of("archive/log/1", "rows/1/CURRENT", "rows/1/000004.sst", "heard"),
            List.of("store/cluster-1f", "store/runs/r/" + HASH + "-7.1", "rows/1/damaged"),
            List.of("lost+found/1", "credentials/ca.pem"))) {
      data = Files.createTempDirectory(data, "copy");
      make(names.toArray(String[]::new));
      DataFolder.claim(data).close();
    }
  }

  private List<Path> make(String... names) throws IOException {
    var files = new ArrayList<Path>();
    for (String name : names) {
      Files.createDirectories(data.resolve(name).getParent());
      files.add(Files.writeString(data.resolve(name), "the only copy"));
    }
    return files;
  }
}
