package io.cutcheck.detect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.search.Workers;
import io.cutcheck.generate.GeneratedQuery;
import io.cutcheck.generate.GeneratedRun;
import io.cutcheck.generate.Generator;
import io.cutcheck.generate.Recipe;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Status;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Traces;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * However a question is written, a fast method finds its planted truth, with no budget to search.
 */
class SpellingsTest {
  @ParameterizedTest
  @CsvSource({"two_leases, 2", "credits_over_limit, 2", "batch_7, 2", "barrier, 1"})
  void everySpellingGetsAFastMethod(String question, int differentTruths) throws Exception {
    Set<Status> truths = EnumSet.noneOf(Status.class);
    for (long seed = 1; seed <= 8; seed++) {
      GeneratedRun run = Generator.generate(Recipe.of(seed, 24, 30_000));
      GeneratedQuery claim =
          run.queries().stream().filter(c -> c.name().equals(question)).findAny().orElseThrow();
      truths.add(claim.truth());
      Detector detector = new Detector(Traces.read(RunSource.ofFiles("run", run.logs())));
      for (String spelling : spellingsOf(question)) {
        Decision decision = detector.decide(Queries.parse(spelling), 1, Workers.inline());
        assertThat(decision.method())
            .as("seed %d: %s", seed, spelling)
            .doesNotContain("search", "schedule");
        assertThat(decision instanceof Decision.Held)
            .as("seed %d: %s", seed, spelling)
            .isEqualTo(claim.truth() == Status.HELD);
      }
    }
    assertThat(truths).hasSizeGreaterThanOrEqualTo(differentTruths);
  }

  private static List<String> spellingsOf(String question) throws IOException {
    try (InputStream text =
        SpellingsTest.class.getResourceAsStream("/spellings/" + question + ".txt")) {
      return new String(text.readAllBytes(), UTF_8).lines().toList();
    }
  }
}
