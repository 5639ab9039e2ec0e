package io.cutcheck.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever text a log or a suite has, its verdict can be stored, read and written again. */
class AnyTextTest {
  private static final String LOG =
      """
      {"init":{"s":"","TEXT":0}}
      {"label":"TEXT","set":{"s":"TEXT","TEXT":1,"map":{"TEXT":"TEXT"}},"send":[{"id":"TEXT","to":"a","data":{"kind":"TEXT"}}]}
      """;
  private static final String SUITE =
      """
      [values]
      query = 'possibly any(p.s != "" and p["TEXT"] > 0 and p.map[k] == "TEXT" for p in procs for k in p.map)'
      [messages]
      query = 'possibly any(m.kind == "TEXT" for m in inflight)'
      [warned]
      query = 'possibly any(true for p in procs if p.s == "TEXT?")'
      [invalid]
      query = 'possibly any(p["TEXT?"] for p in procs)'
      """;

  @ParameterizedTest
  @ValueSource(strings = {"\\ud83d\\udca5", "\\ud800", "\\udc00\\ud800", "\\u0000\\uffff"})
  void aVerdictSurvivesBeingStored(String escapes) throws Exception {
    for (int filler : new int[] {0, 71, 78, 79, 80, 199, 3999}) {
      String text = "x".repeat(filler) + escapes + " and more";
      var checker =
          new Checker(new RandomRun("run", Map.of("a.jsonl", LOG.replace("TEXT", text))).trace());
      for (Question question : Suite.parse(SUITE.replace("TEXT", text)).questions()) {
        Verdict first = checker.check(question, CheckOptions.DEFAULT.withProofs(true));
        Verdict read = Verdict.parse(Verdict.parse(first.toBytes()).toBytes());
        assertThat(read.status()).isEqualTo(first.status());
        assertThat(read.warnings()).isEqualTo(first.warnings());
        assertThat(Reason.in(read)).isEqualTo(Reason.in(first));
      }
    }
  }

  @Test
  void aReasonNeverSplitsACharacter() {
    assertThat(Reason.shorten("x".repeat(79) + "💥")).isEqualTo("x".repeat(79) + "...");
  }

  @Test
  void halfACharacterThatIsAlreadyStoredIsPassedOn() throws Exception {
    String stored = "{\"value\":\"x\\uD83D...\"}";
    Json read = JsonReader.parse(stored.getBytes(UTF_8), JsonReader::raw);
    assertThat(read.toJson()).isEqualTo(stored);
  }
}
