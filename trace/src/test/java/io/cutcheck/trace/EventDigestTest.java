package io.cutcheck.trace;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EventDigestTest {
  private static final String LOGS =
      """
      {"init":{"x":1,"s":"one","m":{"k":2,"17":3},"none":{}}}
      {"ts":5,"label":"go","send":[{"id":"m1","to":"b","data":{"f":7}},{"id":"m2","to":"b"}]}
      {"ts":6.5,"set":{"x":4,"m":{"k":null}}}
      {"ts":1e30}
      |{"recv":["m1"]}
      {"recv_again":["m1"]}
      {}
      """;

  /** If this fails, batches would count their expired runs again. See {@link EventDigest}. */
  @Test
  void isTheDigestThatCatalogsHold() throws Exception {
    assertThat(digestOf(LOGS))
        .isEqualTo("e1-3bff5c3b3ef00a2a327a984e75dcf72414249713d363c6039fb98b2fb3f46500");
  }

  @Test
  void spellingDoesNotCount() throws Exception {
    assertThat(digestOf(LOGS.replace(":", ": ").replace("m1", "first").replace("6.5", "6.50")))
        .isEqualTo(digestOf(LOGS));
  }

  @Test
  void theOrderOfKeysDoesNotCount() throws Exception {
    var random = new Random(1);
    var digests = new HashSet<String>();
    for (int spelling = 0; spelling < 20; spelling++) {
      var content = new Random(2);
      var log = new StringBuilder();
      for (int event = 0; event < 200; event++) {
        var parts = new ArrayList<>(List.of("\"z\":\"s" + content.nextInt(40) + "\""));
        for (String map : List.of("numbers", "texts", "by_integer")) {
          var patch = new ArrayList<String>();
          for (int key = content.nextInt(9); key < 30; key += 1 + content.nextInt(9)) {
            String value =
                content.nextInt(4) == 0
                    ? "null"
                    : (map.equals("texts") ? "\"s%d\"" : "%d").formatted(content.nextInt(60));
            patch.add(
                "\"%s%d\":%s"
                    .formatted(key % 3 == 0 && !map.equals("by_integer") ? "s" : "", key, value));
          }
          Collections.shuffle(patch, random);
          parts.add(
              "\"%s\":%s"
                  .formatted(map, event % 50 == 49 ? "null" : "{" + String.join(",", patch) + "}"));
        }
        Collections.shuffle(parts, random);
        log.append(
            "{\"label\":\"s%d\",\"set\":{%s}}\n"
                .formatted(content.nextInt(90), String.join(",", parts)));
      }
      digests.add(digestOf(log + "|" + log));
    }
    assertThat(digests).hasSize(1);
  }

  @Test
  void allThatAQuestionCanSeeCounts() throws Exception {
    var digests = new ArrayList<>(List.of(digestOf(LOGS)));
    for (String change :
        """
        "x":1>"x":2 "x">"y" one>two "k">"l" "17">"18" :3}>:9} none>nil "ts":5>"ts":4 6.5>6.6 1e30>1e31
        go>stop "f">"g" :7}>:8} ["m1"]>["m2"] null>5 "x":4>"x":1 "m2","to":"b">"m2","to":"a"
        "recv_again":["m1"]>"meta":1 |>|{}\\n
        """
            .split("\\s+")) {
      String[] texts = change.replace("\\n", "\n").split(">");
      digests.add(digestOf(LOGS.replace(texts[0], texts[1])));
    }
    assertThat(digests).hasSize(20).doesNotHaveDuplicates();
  }

  @Test
  void theManifestsSkewCounts() throws Exception {
    var digests = new ArrayList<String>();
    for (String skew : List.of("", ",\"skew\":1", ",\"skew\":2")) {
      String manifest = "{\"processes\":{\"a\":1}" + skew + "}";
      var files = Map.of("a.jsonl", "{\"ts\":1}\n", "manifest.json", manifest);
      digests.add(EventDigest.of(Traces.read(RunSource.ofLogs("run", files))));
    }
    assertThat(digests).doesNotHaveDuplicates();
  }

  @Test
  void threadsDoNotCount() throws Exception {
    var files = new HashMap<String, byte[]>();
    RandomLogs.of(new Random(7), 40_000).forEach((name, log) -> files.put(name + ".jsonl", log));
    RunSource run = RunSource.ofFiles("run", files);

    assertThat(EventDigest.of(Traces.read(run, Limits.DEFAULT, 4)))
        .isEqualTo(EventDigest.of(Traces.read(run)));
  }

  private static String digestOf(String logs) throws Exception {
    String[] two = logs.split("\\|");
    return EventDigest.of(
        Traces.read(RunSource.ofLogs("run", Map.of("a.jsonl", two[0], "b.jsonl", two[1]))));
  }
}
