package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.CatalogJson;
import io.cutcheck.previous.catalog.RunRecord;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.Sha256;
import io.cutcheck.previous.simulation.SimulatedCluster;
import io.cutcheck.previous.store.SimulatedStores.Medium;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
  private static final String NO_SUITE = "[[[";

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

  /** The suite's first real text would be an edit, and these batches would not be asked that. */
  @Test
  void itChoosesNoBatchsQuestionsAheadOfASuiteThatIsStillToCome() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          restoreEdited(
              history,
              "shared",
              shared -> {
                shared.withObjectProperty("suites").put("later", "harmless");
                shared.withObjectProperty("bindings").put("night,later", "later");
              });
          assertThat(history.catalog().bindings().read("night", "later")).isEmpty();
        });
  }

  @Test
  void itSuppliesNoLastVersionNoDraftOfAnotherTextAndNothingThatIsNoSuite() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          String draft = "later@draft-" + Sha256.of("true".getBytes(UTF_8)).hash().substring(0, 12);
          RebuildReport report =
              restoreEdited(
                  history,
                  "shared",
                  shared ->
                      shared
                          .withObjectProperty("suites")
                          .put("later@v999999999", "harmless")
                          .put("later@draft-0123456789ab", "harmless")
                          .put("broken", NO_SUITE)
                          .put(draft, "true"));
          assertThat(history.catalog().suites().names()).containsExactly(draft);
          assertThat(report.problems()).hasSize(3);
        });
  }

  /** The later of two entries under one name counts, and a warning fails no batch. */
  @Test
  void itTurnsNoRejectionIntoAWarning() {
    Histories.play(
        Medium.DISKS,
        Histories.FORTNIGHT,
        history -> {
          history.upload("run");
          BatchTable batches = history.catalog().batches();
          var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0, List.of(7L));
          batches.rejectAndCopy("night", rejected);

          restoreEdited(
              history,
              "shared",
              shared -> {
                var entry = (ObjectNode) shared.at("/rejected/night/0");
                entry.withArrayProperty("ids").insert(0, 8);
                entry.putObject("problem").putArray("warnings").add("harmless");
              });

          assertThat(history.catalog().batches().rejected("night", List.of("run"))).hasSize(1);
        });
  }

  /** Each value of a backup in turn gets one that an attacker might choose. */
  @ParameterizedTest
  @EnumSource
  void noSingleEditTakesAnythingAway(Medium medium) {
    SimulatedCluster.play(
        0,
        cluster -> {
          try (var stores = new SimulatedStores(cluster, medium, 3, Histories.FORTNIGHT)) {
            var history = new Histories(cluster, stores);
            RunClient run = history.upload("run");
            run.publish();
            run.uploadAgainTo("other");
            run.tag(Map.of("build", "1"));
            run.pin(true);
            var rejected = new BatchTable.Rejected("broken", TextNode.valueOf("why"), 0);
            history.catalog().batches().rejectAndCopy("night", rejected);
            history.sleep(5);
            RunRecord before = run.entry().record();
            SharedRecords shared = history.catalog().archive().sharedRecords();
            Map<String, JsonNode> parts =
                Map.of(
                    "manifest",
                    CatalogJson.MAPPER.valueToTree(
                        history.catalog().archive().manifest("run").orElseThrow()),
                    "shared",
                    CatalogJson.MAPPER.valueToTree(shared));
            for (String key : List.of("manifest", "shared")) {
              for (ObjectNode edited : editsOf(parts.get(key))) {
                try {
                  restoreEdited(history, key, part -> part.removeAll().setAll(edited));
                } catch (CatalogBackup.Damaged _) {
                  continue;
                }
                SharedRecords now = history.catalog().archive().sharedRecords();
                assertThat(run.entry().record()).as("after %s", edited).isEqualTo(before);
                assertThat(now.suites()).as("after %s", edited).isEqualTo(shared.suites());
                assertThat(now.started()).as("after %s", edited).isEqualTo(shared.started());
                assertThat(now.rejected().get("night"))
                    .as("after %s", edited)
                    .containsAll(shared.rejected().get("night"));
                run.assertReadable();
              }
            }
          }
        });
  }

  private static List<ObjectNode> editsOf(JsonNode part) {
    var edits = new ArrayList<ObjectNode>();
    addEdits(part, JsonPointer.empty(), edits);
    return edits;
  }

  private static void addEdits(JsonNode part, JsonPointer at, List<ObjectNode> edits) {
    JsonNode value = part.at(at);
    value.fieldNames().forEachRemaining(name -> addEdits(part, at.appendProperty(name), edits));
    for (int i = 0; value.isArray() && i < value.size(); i++) {
      addEdits(part, at.appendIndex(i), edits);
    }
    List<JsonNode> others =
        switch (value.getNodeType()) {
          case BOOLEAN -> List.of(BooleanNode.valueOf(!value.asBoolean()));
          case NUMBER -> List.of(IntNode.valueOf(0), IntNode.valueOf(1_000_000));
          case STRING -> List.of(TextNode.valueOf("1960-01-01T00:00:00Z"), TextNode.valueOf("x"));
          case ARRAY -> List.of(JsonNodeFactory.instance.arrayNode());
          default -> List.of(JsonNodeFactory.instance.objectNode());
        };
    for (JsonNode other : at.matches() ? List.<JsonNode>of() : others) {
      ObjectNode edited = part.deepCopy();
      if (edited.at(at.head()) instanceof ArrayNode array) {
        array.set(at.last().getMatchingIndex(), other);
      } else {
        ((ObjectNode) edited.at(at.head())).set(at.last().getMatchingProperty(), other);
      }
      edits.add(edited);
    }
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
    return history
        .stores()
        .rebuild(
            Optional.of(CatalogBackup.open(file).withSuitesThat(text -> !NO_SUITE.equals(text))));
  }
}
