package io.cutcheck.cluster.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.cutcheck.generate.Recipe;
import io.cutcheck.generate.Shape;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NightScoreTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Test
  void onlyTrueAndFinalVerdictsDecideARun() throws Exception {
    assertThat(score("held", "avoidable").decided()).isTrue();
    assertThat(score("never_held", "avoidable").wrong())
        .containsExactly("a: never_held, but it is held");
    assertThat(score("held", "invalid").wrong()).hasSize(1);
    assertThat(score("held", "incomplete").incomplete()).containsExactly("b");
    assertThat(score("held", "incomplete").decided()).isFalse();
    assertThat(against("{\"rejected\":[]}").wrong()).hasSize(2);
  }

  @Test
  void aQuestionOnWhichTheToolFailedLeavesItsRunWithoutAFinalReport() throws Exception {
    RunScore run = score("never_held", "failed");
    assertThat(run.failure()).isEqualTo("the tool failed on b");
    assertThat(run.incomplete()).isEmpty();
    assertThat(run.wrong()).hasSize(1);
  }

  @Test
  void mergedSharesGiveTheNightsFigures() throws Exception {
    NightRecord night =
        NightRecord.merge(List.of(NightRecord.parse(share(0).toJson()), share(100)));
    assertThat(night.missing()).isZero();
    assertThat(night.score().decidedAnHourACore()).isEqualTo(200 * 3600.0 / 200 / 4);
    assertThat(night.score().medianWaitSeconds()).isEqualTo(100);
    assertThat(night.score().slowestPercentWaitSeconds()).isEqualTo(198);
    assertThat(NightRecord.merge(List.of(share(0))).missing()).isEqualTo(100);
    assertThatThrownBy(() -> NightRecord.merge(List.of(share(0), share(0))))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void sharesSplitANightOfDistinctUnevenRuns() {
    List<Recipe> recipes =
        IntStream.rangeClosed(1, 7)
            .mapToObj(
                share ->
                    new NightPlan("n", 1, 200, 512, 2_000_000, Shape.PAYMENTS, false, share, 7))
            .flatMap(plan -> plan.myRuns().stream().map(plan::recipe))
            .toList();
    assertThat(recipes).hasSize(200).extracting(Recipe::seed).doesNotHaveDuplicates();
    assertThat(recipes)
        .anyMatch(run -> run.events() == 2_000_000)
        .anyMatch(run -> run.events() < 40_000);
  }

  private static NightRecord share(int first) {
    List<RunScore> runs =
        IntStream.rangeClosed(first + 1, first + 100)
            .mapToObj(
                run ->
                    new RunScore(
                        "n-" + run, 10, 0, 1, 1000L * run, true, List.of(), List.of(), null))
            .toList();
    return new NightRecord("n", 200, 100, NightScore.of(runs, 4), runs);
  }

  private static RunScore score(String a, String b) throws Exception {
    return against(
        "{\"verdicts\":[{\"name\":\"a\",\"status\":\"%s\"},{\"name\":\"b\",\"status\":\"%s\"}]}"
            .formatted(a, b));
  }

  private static RunScore against(String report) throws Exception {
    return RunScore.of(
        "r",
        1,
        0,
        0,
        true,
        JSON.readTree("{\"a\":\"held\",\"b\":\"avoidable\"}"),
        JSON.readTree(report));
  }
}
