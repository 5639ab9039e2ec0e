package io.cutcheck.cluster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cutcheck.cluster.catalog.RunRecord;
import io.cutcheck.cluster.catalog.SharedRecords;
import io.cutcheck.cluster.store.SimulatedStores.Medium;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A healthy cluster is rebuilt with a backup that somebody has edited. */
@Isolated
class EditedBackupTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @EnumSource
  void itDeletesNoRun(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          long nonce = run.entry().record().nonce();
          restoreEdited(
              history,
              "manifest",
              manifest -> {
                manifest.putArray("deletedBefore").add(nonce);
                manifest.withObjectProperty("record").put("nonce", 1);
              });
          history.sleep(60);
          run.assertReadable();
          assertThat(run.entry().record().nonce()).isEqualTo(nonce);
          assertThat(history.catalog().tombstones().nonces("run")).isEmpty();
        });
  }

  @ParameterizedTest
  @EnumSource
  void itTakesNoPinOffAndPutsNoRunIntoABatch(Medium medium) {
    Histories.play(
        medium,
        Histories.FORTNIGHT,
        history -> {
          RunClient run = history.upload("run");
          run.pin(true);
          RunRecord before = run.entry().record();
          restoreEdited(
              history,
              "manifest",
              manifest -> {
                ObjectNode record = manifest.withObjectProperty("record");
                record.putObject("annotations").put("pinned", false).put("pinChanges", 9);
                record.withArrayProperty("batches").add("other");
              });
          assertThat(run.entry().record().annotations()).isEqualTo(before.annotations());
          assertThat(run.entry().record().batches()).isEqualTo(before.batches());
        });
  }

  @Test
  void itChangesNoNamesMeaningAndMutesNothingAndTheReportSaysSo() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          SharedRecords before = history.catalog().archive().sharedRecords();
          RebuildReport report =
              restoreEdited(
                  history,
                  "shared",
                  shared -> {
                    shared.withObjectProperty("suites").put("suite@v2", "harmless");
                    shared.withObjectProperty("bindings").put("tomorrow,suite", "suite");
                    shared.withObjectProperty("started").put("night", "1960-01-01T00:00:00Z");
                    shared
                        .withObjectProperty("issues")
                        .putObject("suite,1.mute")
                        .put("changed", 1)
                        .putObject("issue");
                  });
          restoreEdited(
              history,
              "manifest",
              manifest -> {
                manifest.withObjectProperty("suites").put("suite@v3", "harmless");
                manifest.withObjectProperty("checks").set("suite@v3", manifest.at("/checks/suite"));
              });
          assertThat(history.catalog().archive().sharedRecords()).isEqualTo(before);
          assertThat(report.problems().toString()).contains("suite@v2", "1.mute");
        });
  }

  @Test
  void aSuiteWhoseNameIsUnknownComesBackWithAllItsVersions() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          RebuildReport report =
              restoreEdited(
                  history,
                  "shared",
                  shared ->
                      shared
                          .withObjectProperty("suites")
                          .put("unused", "one")
                          .put("unused@v2", "two"));
          assertThat(report.problems()).isEmpty();
          assertThat(history.catalog().suites().names()).containsExactly("unused", "unused@v2");
        });
  }

  private RebuildReport restoreEdited(Histories history, String key, Consumer<ObjectNode> edit)
      throws IOException, InterruptedException {
    var backup = new ByteArrayOutputStream();
    CatalogBackup.write(history.catalog(), backup);
    var edited = new ByteArrayOutputStream();
    for (String line : backup.toString(UTF_8).lines().toList()) {
      ObjectNode record =
          RecordCodec.decode((line + "\n").getBytes(UTF_8), ObjectNode.class).orElseThrow();
      if (record.get(key) instanceof ObjectNode part) {
        edit.accept(part);
      }
      edited.write(RecordCodec.encode(record));
    }
    Path file = Files.write(folder.resolve("backup"), edited.toByteArray());
    return history.stores().rebuild(Optional.of(CatalogBackup.open(file)));
  }
}
