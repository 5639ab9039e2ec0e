package io.cutcheck.check;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.limits.EngineLimits;
import io.cutcheck.query.Question;
import io.cutcheck.query.Verdict;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A generator with more names than a join takes is listed by loops, with the same answer. */
class TooManyNamesTest {
  /** Each of these names has one member. */
  private static final String MORE_NAMES =
      IntStream.rangeClosed(0, EngineLimits.JOIN_NAMES)
          .mapToObj(it -> " for z" + it + " in procs(\"a\")")
          .collect(joining());

  private static final Trace RUN =
      new RandomRun(
              "two writes, and a read of the first after both",
              Map.of(
                  "a.jsonl",
                  """
                  {"label": "write", "set": {"key": "k", "value": 1, "word": "one", "open": {"7": true}}}
                  {"set": {"open": {"7": null}}}
                  {"label": "write", "set": {"value": 2, "word": "two", "open": {"8": true}}}
                  {"send": [{"id": "m", "to": "b", "data": {"n": 8}}]}
                  """,
                  "b.jsonl",
                  """
                  {"recv": ["m"], "set": {"got": 8}}
                  {"label": "read", "set": {"key": "k", "value": 1, "word": "two", "got": 0}}
                  """))
          .trace();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          definitely not linearizable((write(e.key, e.value, prev(e), e) for e in events if label(e) == "write" MORE), (read(e.key, e.value, prev(e), e) for e in events if label(e) == "read" MORE)) | held
          possibly not linearizable((write((e.key, 0), e.word, prev(e), e) for e in events if label(e) == "write" MORE), (read((e.key, 0), e.word, prev(e), e) for e in events if label(e) == "read" MORE)) | never_held
          for m in sent MORE: definitely proc("b").got == m.n | held
          for k in keys("open") MORE: definitely proc("b").got == k | avoidable
          for e in events("a") for p in procs("a") MORE: definitely p.value == e.value and seq(p) == seq(e) | held
          for e in events("a") MORE: definitely any(s.value == proc("a").value + 1 for s in history(e)) | held
          """)
  void theAnswerIsTheSame(String query, String answer) {
    for (String more : new String[] {"", MORE_NAMES}) {
      Verdict verdict =
          new Checker(RUN)
              .check(Question.adHoc(query.replace(" MORE", more)), CheckOptions.DEFAULT);
      assertThat(verdict.status().word()).as(verdict.toJson()).isEqualTo(answer);
      assertThat(Certification.isPartial(verdict)).as(verdict.toJson()).isFalse();
    }
  }
}
