package io.cutcheck.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.Question;
import io.cutcheck.testkit.RandomRun;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Different causes have different keys, and what does not bear on a failure changes none. */
class CauseKeysTest {
  private static String key(String predicate, Map<String, String> logs, int... cut) {
    return Reason.of(
            new RandomRun("keys", logs).trace(), Question.adHoc("possibly " + predicate), cut)
        .key();
  }

  private static String tippedBy(String label, String role, String variable) {
    String log =
        """
        {"init":{"%s":false,"role":"%s"}}
        {"label":"%s","set":{"%s":true}}
        """;
    return key(
        "any(p.%s for p in procs)".formatted(variable),
        Map.of("a.jsonl", log.formatted(variable, role, label, variable)),
        1);
  }

  @Test
  void longLabelsAndRolesThatBeginAlikeGiveDifferentKeysThatNoViewCuts() {
    String start = "x".repeat(80);
    String name = "v".repeat(200);
    assertThat(
            Stream.of(
                tippedBy(start + "renew", "r", "v"),
                tippedBy(start + "restart", "r", "v"),
                tippedBy("take", start + "leader", "v"),
                tippedBy("take", start + "follower", "v"),
                tippedBy("take", "leader", name),
                tippedBy("take", "follower", name)))
        .doesNotHaveDuplicates()
        .allMatch(it -> it.length() <= 200);
    assertThat(tippedBy(start, "r", "v")).isEqualTo('"' + start + "\" changing v on r");
  }

  @Test
  void soDoChangesBeyondThoseThatAKeyLists() {
    String log =
        """
        {"init":{"a":0,"b":0,"c":0,"d":0,"e":0,"f":0}}
        {"label":"take","set":{"a":1,"b":1,"c":1,"d":1,"%s":1}}
        """;
    String sum = "any(p.a + p.b + p.c + p.d + p.e + p.f >= 5 for p in procs)";
    assertThat(Stream.of("e", "f").map(it -> key(sum, Map.of("a.jsonl", log.formatted(it)), 1)))
        .doesNotHaveDuplicates();
  }

  private static String twoTickets(String between) {
    String booth =
        """
        {"init":{"boots":1,"open":1,"waiting":false}}
        {"label":"issue","set":{"waiting":true},"send":[{"id":"a","to":"door","data":{"kind":"ticket"}}]}
        %s
        {"label":"issue","send":[{"id":"b","to":"door","data":{"kind":"ticket"}}]}
        """;
    return key(
        "count(m.kind == \"ticket\" for m in inflight) >= 2 and not any(p.open < 0 for p in procs)",
        Map.of("booth.jsonl", booth.formatted(between), "door.jsonl", "{\"init\":{}}\n"),
        between.isEmpty() ? 2 : 3,
        0);
  }

  @Test
  void anEventOnTheWayCountsOnlyIfItChangesWhatTheQuestionReads() {
    assertThat(twoTickets("{\"label\":\"reboot\",\"set\":{\"boots\":2,\"open\":1}}"))
        .isEqualTo(twoTickets(""));
    assertThat(twoTickets("{\"label\":\"reboot\",\"set\":{\"open\":0}}"))
        .endsWith(", after \"reboot\"");
  }

  @Test
  void orWhatItsProcessChangesInADecidingEvent() {
    assertThat(twoTickets("{\"label\":\"restart\",\"set\":{\"waiting\":false}}"))
        .endsWith(", after \"restart\"");
  }

  private static String twoLeaders(String change) {
    String voter =
        """
        {"init":{"voted":0,"ticks":0}}
        {"label":"vote","set":{"voted":1},"send":[{"id":"a","to":"a"}]}
        {"label":"restart","set":{%s}}
        {"label":"vote","set":{"voted":2},"send":[{"id":"b","to":"b"}]}
        """;
    String candidate =
        """
        {"init":{"leads":false}}
        {"label":"elected","recv":["%s"],"set":{"leads":true}}
        """;
    return key(
        "count(p.leads for p in procs) >= 2",
        Map.of(
            "a.jsonl",
            candidate.formatted("a"),
            "b.jsonl",
            candidate.formatted("b"),
            "c.jsonl",
            voter.formatted(change)),
        1,
        1,
        3);
  }

  @Test
  void orWhatAThirdProcessHadChangedInLeadingTheOthersOn() {
    assertThat(twoLeaders("\"voted\":0"))
        .isEqualTo(twoLeaders("\"ticks\":1") + ", after \"restart\"");
  }
}
