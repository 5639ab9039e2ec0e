package io.cutcheck.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.fit.Fitter;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code unset} excuses, and that it excuses nothing else. */
class QuietRunsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          p.shard == 3 and not p.down                                   |
          p.shard == 3 and p.down                                       |
          p.shard == 33 or p.down                                       |
          not (p.shard != 3 or not p.down)                              |
          p.shard == 33 and not p.down                                  | never selects
          p.shard == 33 and p.down                                      | never selects
          not (p.shard != 33 or p.down)                                 | never selects
          p.shard == 33 and not p.down or p.shard == 34 and not p.down  | never selects
          p.shard == 3 and p.role == rare                               |
          p.role in rarer                                               |
          p.shard == 33 and p.role != rare                              | never selects
          p.role in [rare, "leadr"]                                     | is never "leadr"
          """)
  void theRestOfAFilterIsJudged(String filter, String warning) throws Exception {
    String suite =
        """
        unset = { down = false, "$rare" = "", "$rarer" = "" }
        params = { rare = "learner", rarer = ["witness", "observer"] }
        q.query = 'possibly count(true for p in procs if %s) > 1'
        """;
    Fit fit = fit(suite.formatted(filter), "{\"shard\":3,\"role\":\"leader\"}");
    assertThat(fit.error()).isEmpty();
    assertThat(fit.warnings())
        .hasSize(warning == null ? 0 : 1)
        .allMatch(it -> it.contains(warning));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"holder":{"x":"t"}}                   | other | true
          {"holder":{"x":"t"},"queue":{"1":2}}   | other | false
          {"holder":{"x":"t"},"queue":{"t":"x"}} | other | false
          {"holder":{"x":"t"},"queue":{"t":"x"}} | waits | true
          {"holder":{"x":"t"},"queue":{"t":"x"},"waits":{}} | other | true
          """)
  void aMissingMapMayHaveAnotherName(String logged, String declared, boolean fits)
      throws Exception {
    String suite =
        """
        unset = { "$map" = { t = "" }, %s = { t = "" } }
        params.map = "waits"
        q.query = 'possibly any(p[map][t] in p.holder for p in procs for t in p[map])'
        """;
    assertThat(fit(suite.formatted(declared), logged).error().isEmpty()).isEqualTo(fits);
  }

  private static Fit fit(String toml, String set) throws Exception {
    Suite suite = Suite.parse(toml);
    assertThat(Suite.parse(suite.toToml())).isEqualTo(suite);
    var logs = Map.of("a.jsonl", "{\"set\":" + set + "}");
    return new Fitter(Traces.read(RunSource.ofLogs("run", logs))).fit(suite.questions().getFirst());
  }
}
