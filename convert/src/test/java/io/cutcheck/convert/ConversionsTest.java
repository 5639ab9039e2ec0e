package io.cutcheck.convert;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.cutcheck.trace.EventDigest;
import io.cutcheck.trace.Limits;
import io.cutcheck.trace.Problem;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import io.cutcheck.trace.transcode.ToJson;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConversionsTest {
  private static final Limits LIMITS = Limits.DEFAULT;
  private static final String BULK = "{'label':'tick'}\n".repeat(200);

  @TempDir private Path folder;

  /** File names and texts in turn. A text's single quotes stand for double ones. */
  private static RunSource run(String... namesAndTexts) {
    var files = new HashMap<String, String>();
    for (int i = 0; i < namesAndTexts.length; i += 2) {
      files.put(namesAndTexts[i], namesAndTexts[i + 1].replace('\'', '"'));
    }
    return RunSource.ofLogs("run", files);
  }

  private static byte[] tarOf(RunSource run) throws Exception {
    var tar = new ByteArrayOutputStream();
    Traces.writeTar(run, tar);
    return tar.toByteArray();
  }

  private static RunSource uploaded(RunSource run) throws Exception {
    return RunSource.ofTar("run", tarOf(Conversions.forUpload(run, 1)));
  }

  private static List<Problem> problemsOf(RunSource run) {
    return assertThrows(RejectedRun.class, () -> Traces.read(run)).problems();
  }

  @Test
  void aRunWhoseColumnsWouldFillTheHeapIsSentAsJson() throws Exception {
    String line = "{\"meta\":\"" + "x".repeat(1000) + "\"}\n";
    RunSource json = RunSource.ofLogs("run", Map.of("a.jsonl", line.repeat(9000)));

    assertThat(Conversions.forUpload(json, 1, 1 << 20)).isSameAs(json);
    assertThat(Conversions.forUpload(json, 1, 1 << 24)).isNotSameAs(json);
  }

  @Test
  void onlySpellingIsLost() throws Exception {
    String odd =
        """
        { 'init' : {'z':1, 'm':{}, 'é':'\\u00e9\\ud800\\n'} }\r

        {'set':{'z':1,'m':{'7':true,'-3':null,'07':false}},'ts':-0.50,'meta': [1, {'a':2}] ,'recv':[]}
        {'send':[{'data':{'n':2,'k':'v'},'to':'a','id':'m007'},{'id':'12','to':'a'}],'ts':1e-19}
        {'recv':['12','m007'],'label':'','ts':1E3,'set':{'m':null}}
        {'recv_again':['12'],'label':'x','seq':4}
        {'end':4}
        """;
    String plain =
        """
        {'init':{'m':{},'z':1,'é':'é\\ud800\\n'}}

        {'seq':1,'ts':-0.5,'set':{'m':{'7':true,'-3':null,'07':false},'z':1},'meta':[1, {'a':2}]}
        {'seq':2,'ts':1e-19,'send':[{'id':'m007','to':'a','data':{'k':'v','n':2}},{'id':'12','to':'a'}]}
        {'seq':3,'ts':1000,'recv':['12','m007'],'set':{'m':null}}
        {'seq':4,'label':'x','recv_again':['12']}
        {'end':4}
        """;
    RunSource columns = Conversions.toColumns(run("a.jsonl", odd), LIMITS, 1);
    Traces.writeLogs(ToJson.convert(columns, LIMITS), LIMITS, folder);

    assertThat(folder.toFile().list()).containsExactly("a.jsonl");
    assertThat(Files.readString(folder.resolve("a.jsonl"), UTF_8))
        .isEqualTo(plain.replace('\'', '"'));
  }

  /** Enough for several blocks in each log, and for several threads. */
  @Test
  void aLongRunComesBackAsItWasAndIsUploadedAsTheSameBytesEachTime() throws Exception {
    var logs = new HashMap<String, String>();
    for (int process = 0; process < 4; process++) {
      String line =
          "{'seq':#,'ts':#.5,'send':[{'id':'nP:#','to':'n0','data':{'k':'v#'}}],'set':{'m':{'#':#,'kP-#':1},'x':#}}\n"
              .replace('\'', '"')
              .replace("P", Integer.toString(process));
      logs.put(
          "n" + process + ".jsonl",
          IntStream.rangeClosed(1, 70_000)
              .mapToObj(event -> line.replace("#", Integer.toString(event)))
              .collect(Collectors.joining()));
    }
    RunSource json = RunSource.ofLogs("run", logs);
    byte[] sent = tarOf(Conversions.forUpload(json, 1));

    assertThat(sent.length).isLessThan(tarOf(json).length / 20);
    assertThat(tarOf(Conversions.forUpload(json, 3))).isEqualTo(sent);
    assertThat(EventDigest.of(Traces.read(RunSource.ofTar("run", sent), LIMITS, 2)))
        .isEqualTo(EventDigest.of(Traces.read(json, LIMITS)));
    RunSource back = Conversions.beforeUpload(RunSource.ofTar("run", sent), LIMITS).orElseThrow();
    assertThat(Traces.digest(back, LIMITS)).isEqualTo(Traces.digest(json, LIMITS));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n\n{'recv':['m9']}", "{'send':[{'id':'m','to':'a'}],'recv':['m']}"})
  void aRejectionOfLinksNamesTheUsersFileAndLine(String last) throws Exception {
    RunSource json = run("a.jsonl", "{'init':{}}\n" + BULK + last);
    assertThat(Conversions.forUpload(json, 1)).isNotSameAs(json);
    assertThat(problemsOf(uploaded(json))).isEqualTo(problemsOf(json));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'set':{'x':1}}\n{'set':{'x':true}}\n",
        "{'set':{'x':1}}\n{'set':{'x':null}}\n",
        "{'set':{'x':null}}\n{'set':{'x':1}}\n",
        "{'set':{'x':{'1':1}}}\n{'set':{'x':{'1':'a'}}}\n",
        "{'set':{'x':{'1':1,'1':2}}}\n",
        "{'send':[{'id':'m','to':'nobody'}]}\n",
        "{'send':[{'id':'m','data':{'k':1}}]}\n",
        "{'seq':2}\n",
        "{'end':0}\n",
        "\n{'init':{}}\n"
      })
  void whatColumnsCouldNotReportAlikeIsUploadedAsItIs(String start) throws Exception {
    RunSource json = run("a.jsonl", start + BULK, "b.jsonl", "{'send':[{'id':'n','to':'a'}]}");
    assertThat(Conversions.forUpload(json, 1)).isSameAs(json);
  }

  @Test
  void theFilesBesideTheLogsStillCount() throws Exception {
    RunSource warned = run("a.jsonl", BULK, "b.jsonl.old", "none");
    assertThat(Traces.read(uploaded(warned)).warnings())
        .hasSize(2)
        .isEqualTo(Traces.read(warned).warnings());
    RunSource rejected = run("a.jsonl", BULK, "b.log", "{'set':{}}");
    assertThat(problemsOf(uploaded(rejected))).isEqualTo(problemsOf(rejected));
  }

  @Test
  void theSameEventsAreKnownInEitherEncodingAndNoOthers() throws Exception {
    String log = BULK + "{'set':{'x':1,'y':2},'meta':1}\n";
    RunSource json = run("a.jsonl", log);
    RunSource columns = uploaded(json);
    String skewed = "{'processes':{'a':201},'skew':1}";

    assertThat(Conversions.haveSameEvents(json, columns, LIMITS)).isTrue();
    assertThat(Conversions.haveSameEvents(columns, Conversions.toColumns(json, LIMITS, 1), LIMITS))
        .isTrue();
    for (RunSource other :
        List.of(
            run("b.jsonl", log),
            run("a.jsonl", log, "b.jsonl", ""),
            run("a.jsonl", log, "manifest.json", skewed),
            run("a.jsonl", log.replace("'y':2", "'y':3")),
            run("a.jsonl", log.replace("'meta':1", "'meta':2")),
            run("a.jsonl", "\n" + log),
            run("a.jsonl", log + "{}"),
            run("a.jsonl", log + "{'end':201}"),
            run("a.jsonl", log + "broken"))) {
      assertThat(Conversions.haveSameEvents(columns, other, LIMITS)).isFalse();
      assertThat(Conversions.haveSameEvents(other, columns, LIMITS)).isFalse();
    }
  }

  @Test
  void aRunBeyondALimitIsNotCalledAnother() throws Exception {
    RunSource json = run("a.jsonl", BULK);
    RunSource columns = uploaded(json);
    var low = new Limits(LIMITS.lineBytes(), 1, 10, LIMITS.logBytes(), LIMITS.memoryBytes());

    assertThatThrownBy(() -> Conversions.haveSameEvents(json, columns, low))
        .isInstanceOf(RejectedRun.class);
    assertThat(Conversions.haveSameEvents(json, LIMITS, columns, LIMITS)).isTrue();
  }
}
