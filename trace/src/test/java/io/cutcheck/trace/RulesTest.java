package io.cutcheck.trace;

import static io.cutcheck.trace.TestRuns.rejection;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The contract's rules, one example each, with the place that is blamed. */
class RulesTest {
  private static final String SEND = "{'send':[{'id':'m','to':'b'}]}\n";
  private static final String RECV = "{'recv':['m']}\n";

  /** Teaches the fast reader the shapes that the bad lines below start with. */
  private static final String WARM_UP =
      "{'seq':1}\n{'ts':1}\n{'set':{'x':1}}\n{'set':{'x':1,'y':true}}\n{'label':''}\n{'meta':1}\n"
          + "{'send':[{'id':'m','to':'a'}]}\n{'recv':['m']}\n";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "x",
        "[]",
        "null",
        "{",
        "{}{}",
        "{},",
        "{'seq':9,}",
        "{'seq':9",
        "{'seq':1",
        "{'other':1}",
        "{'id':'m'}",
        "{'seq':9,'s\\u0065q':9}",
        "{'seq':09}",
        "{'seq':9.0}",
        "{'seq':'9'}",
        "{'ts':'1'}",
        "{'ts':01}",
        "{'ts':1.}",
        "{'ts':.5}",
        "{'ts':1e}",
        "{'ts':+1}",
        "{'ts':NaN}",
        "{'ts':null}",
        "{'label':1}",
        "{'label':'\t'}",
        "{'label':'\\x'}",
        "{'label':'\\u12'}",
        "{'meta':}",
        "{'meta':[1,]}",
        "{'meta':{1:2}}",
        "{'meta':[}}",
        "{'set':[]}",
        "{'set':null}",
        "{'set':{'x':null}}",
        "{'set':{'x':1.0}}",
        "{'set':{'x':1e3}}",
        "{'set':{'x':-}}",
        "{'set':{'x':-01}}",
        "{'set':{'x':[1]}}",
        "{'set':{'x':1,'x':1}}",
        "{'set':{'x':1,'y':truee}}",
        "{'set':{'x':1,'y':True}}",
        "{'set':{'x':9223372036854775808}}",
        "{'set':{'x':-9223372036854775809}}",
        "{'set':{'x':18446744073709551617}}",
        "{'recv':'m'}",
        "{'recv':[1]}",
        "{'recv':['']}",
        "{'send':{}}",
        "{'send':[{}]}",
        "{'send':[{'id':'n'}]}",
        "{'send':[{'to':'a'}]}",
        "{'send':[{'id':'','to':'a'}]}",
        "{'send':[{'id':'n','to':'a','to':'a'}]}",
        "{'send':[{'id':'n','to':'a','seq':9}]}",
        "{'send':[{'id':'n','to':'a','data':{'k':1,'k':1}}]}",
        "{'init':{}}",
        "{'end':8,'ts':1}",
        "{'end':8.0}",
        "\ufeff{}",
        "\f"
      })
  void malformedLines(String line) {
    assertThat(rejection(TestRuns.of("a.jsonl", WARM_UP + line)))
        .containsExactly("malformed a.jsonl:9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"80", "c0af", "c3", "e080af", "eda080", "f08fbfbf", "f4908080", "f09f98", "ff"})
  void invalidUtf8(String hex) {
    byte[] log =
        TestRuns.join(
            TestRuns.json("{'meta':'"), HexFormat.of().parseHex(hex), TestRuns.json("'}"));
    assertThat(rejection(RunSource.ofFiles("run", Map.of("a.jsonl", log))))
        .containsExactly("malformed a.jsonl:1");
  }

  @Test
  void initAndEndKeepTheirPlaces() throws Exception {
    assertThat(rejection(TestRuns.of("a.jsonl", "{'init':{}}\n{'init':{}}")))
        .containsExactly("malformed a.jsonl:2");
    assertThat(rejection(TestRuns.of("a.jsonl", "{'init':{},'ts':1}")))
        .containsExactly("malformed a.jsonl:1");
    assertThat(rejection(TestRuns.of("a.jsonl", "{}\n{'end':1}\n{}")))
        .containsExactly("malformed a.jsonl:3");
    assertThat(rejection(TestRuns.of("a.jsonl", "{'end':0}\n{'end':0}")))
        .containsExactly("malformed a.jsonl:2");
    Trace trace =
        Traces.read(TestRuns.of("a.jsonl", "\n \r\n{'init':{}}\r\n\n{}\n{'end':1}\n\n\t"));
    assertThat(trace.lineOf(0)).isEqualTo(5);
    assertThat(trace.sealed()).isTrue();
    assertThat(trace.warnings()).isEmpty();
  }

  @Test
  void metaMayBeAsDeepAsItLikes() throws Exception {
    String deep = "{'a':[".repeat(500_000) + "]}".repeat(500_000);
    assertThat(Traces.read(TestRuns.of("a.jsonl", "{'meta':" + deep + "}")).events().count())
        .isOne();
  }

  @Test
  void meaningIsChecked() {
    assertThat(rejection(TestRuns.of("a.jsonl", "{'seq':1}\n\n{'seq':3}")))
        .containsExactly("sequence_gap a.jsonl:3");
    assertThat(
            rejection(TestRuns.of("a.jsonl", "{'init':{'x':0}}", "b.jsonl", "{'set':{'x':false}}")))
        .containsExactly("type_conflict b.jsonl:1");
    assertThat(rejection(TestRuns.of("a.jsonl", SEND)))
        .containsExactly("unknown_process a.jsonl:1");
  }

  @Test
  void aVariableAndAFieldMayShareAName() throws Exception {
    Trace trace =
        Traces.read(
            TestRuns.of("a.jsonl", "{'set':{'x':1},'send':[{'id':'m','to':'a','data':{'x':''}}]}"));
    assertThat(trace.variables().get("x").type()).isEqualTo(ValueType.INTEGER);
    assertThat(trace.fields().get("x").type()).isEqualTo(ValueType.STRING);
  }

  @Test
  void linksAreChecked() {
    assertThat(rejection(TestRuns.of("a.jsonl", SEND, "b.jsonl", RECV + SEND)))
        .containsExactly("duplicate_send b.jsonl:2");
    assertThat(rejection(TestRuns.of("a.jsonl", SEND + RECV, "b.jsonl", RECV)))
        .containsExactly("wrong_receiver a.jsonl:2");
    assertThat(rejection(TestRuns.of("a.jsonl", SEND, "b.jsonl", "{'recv':['m','m']}")))
        .containsExactly("duplicate_receive b.jsonl:1");
    assertThat(
            rejection(TestRuns.of("a.jsonl", SEND, "b.jsonl", "{'recv':['m'],'recv_again':['m']}")))
        .containsExactly("unmatched_receive b.jsonl:1");
    assertThat(
            rejection(
                TestRuns.of("a.jsonl", SEND + "{'recv_again':['m']}", "b.jsonl", "{}\n" + RECV)))
        .containsExactly("unmatched_receive a.jsonl:2");
    assertThat(
            TestRuns.problems(TestRuns.of("n2.jsonl", "\n{'recv':['m\\u001b7']}"), Limits.DEFAULT))
        .singleElement()
        .hasToString(
            "n2.jsonl:2: receives \"m\\u001b7\", which no process sends (unmatched_receive)");
  }

  @Test
  void ofManyProblemsTheEarliestAreReported() {
    var log = new StringBuilder();
    for (int i = 0; i < 1000; i++) {
      log.append("{'recv':['m").append(i).append("']}\n");
    }
    List<Problem> problems =
        TestRuns.problems(TestRuns.of("a.jsonl", log.toString()), Limits.DEFAULT);
    assertThat(problems).hasSize(20).extracting(Problem::line).isSorted().endsWith(20L);
  }

  @Test
  void aCycleIsListedEventByEvent() {
    String a = "{'recv':['late']}";
    String b =
        "{}\n{'recv':['back']}\n\n{}\n{'send':[{'id':'forth','to':'c'},{'id':'late','to':'a'}]}";
    String c = "{'recv':['forth'],'send':[{'id':'back','to':'b'}]}";
    Problem problem =
        TestRuns.problems(TestRuns.of("a.jsonl", a, "b.jsonl", b, "c.jsonl", c), Limits.DEFAULT)
            .getFirst();
    assertThat(problem.code()).isEqualTo(Problem.Code.CAUSAL_CYCLE);
    assertThat(problem.message())
        .endsWith("c.jsonl:1 -> b.jsonl:2 -> b.jsonl:4 -> b.jsonl:5 -> c.jsonl:1");
    assertThat(problem.cycle())
        .extracting(event -> event.process() + event.number())
        .containsExactly("c1", "b2", "b3", "b4");
    assertThat(rejection(TestRuns.of("b.jsonl", "{'recv':['m'],'send':[{'id':'m','to':'b'}]}")))
        .containsExactly("causal_cycle b.jsonl:1");
  }

  @Test
  void endsSealARun() throws Exception {
    assertThat(rejection(TestRuns.of("a.jsonl", "{}\n{'end':2}")))
        .containsExactly("truncated a.jsonl:2");
    assertThat(rejection(TestRuns.of("a.jsonl", "", "b.jsonl", "{'end':0}")))
        .containsExactly("truncated a.jsonl:0");
    Trace unsealed = Traces.read(TestRuns.of("a.jsonl", ""));
    assertThat(unsealed.sealed()).isFalse();
    assertThat(unsealed.warnings()).singleElement().asString().contains("unsealed");
  }

  @Test
  void aManifestSealsARun() throws Exception {
    assertThat(Traces.read(withManifest("{\n 'processes': {\r\n'a': 1, 'b': 0}\n}\n")).sealed())
        .isTrue();
    assertThat(rejection(withManifest("{'processes':{'a':2,'b':0}}")))
        .containsExactly("truncated a.jsonl:0");
    assertThat(rejection(withManifest("{'processes':{'a':1}}")))
        .containsExactly("truncated b.jsonl:0");
    assertThat(rejection(withManifest("{'processes':{'a':1,'b':0,'c':0}}")))
        .containsExactly("truncated manifest.json:0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "[]",
        "{'processes':[]}",
        "{'processes':{'a':1,'b':0}} x",
        "{'processes':{'a':1,'b':0},'x':1}",
        "{'processes':{'a':1,'a':1,'b':0}}",
        "{'processes':{'a':1.0,'b':0}}",
        "{'processes':{'a':1,'b':0,'-':0}}"
      })
  void malformedManifests(String manifest) {
    assertThat(rejection(withManifest(manifest))).containsExactly("malformed manifest.json:0");
  }

  private static RunSource withManifest(String manifest) {
    return TestRuns.of("a.jsonl", "{}", "b.jsonl", "{'end':0}", "manifest.json", manifest);
  }

  @Test
  void fileNamesAreChecked() throws Exception {
    assertThat(rejection(TestRuns.of("notes.txt", "", "a.jsonl.bak", "")))
        .containsExactly("empty_run null:0");
    for (String name : List.of("", "_a", "._a", "a b", "é", "a".repeat(129))) {
      assertThat(rejection(TestRuns.of(name + ".jsonl", "")))
          .containsExactly("malformed " + name + ".jsonl:0");
    }
    assertThat(rejection(TestRuns.of("a.jsonl", "", "a.jsonl.gz", "")))
        .containsExactly("malformed a.jsonl.gz:0");
    Trace trace =
        Traces.read(
            TestRuns.of(
                "a-b.jsonl", "", "a.jsonl", "", "B.jsonl", "", "a.jsonl.bak", "", "x.txt", ""));
    assertThat(trace.processNames()).containsExactly("B", "a", "a-b");
    assertThat(trace.warnings()).hasSize(2).first().asString().contains("a.jsonl.bak");
  }
}
