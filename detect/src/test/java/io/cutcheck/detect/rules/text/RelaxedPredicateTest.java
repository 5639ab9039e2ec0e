package io.cutcheck.detect.rules.text;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.Decision;
import io.cutcheck.detect.Detector;
import io.cutcheck.detect.Detectors;
import io.cutcheck.detect.search.Workers;
import io.cutcheck.query.Expr;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.testkit.RandomRuns;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RelaxedPredicateTest {
  private static final List<String> NAMES = List.of("p", "q", "r");

  @Test
  void theShallowPredicateIsTrueWhereverTheOriginalIs() {
    int ruledOut = 0;
    for (long seed = 0; seed < 3_000; seed++) {
      RandomRun run = RandomRuns.of(seed, 3, 6);
      BruteForce truth = new BruteForce(run.trace());
      Query query = Queries.parse("possibly " + condition(new Random(seed), 5, List.of()));
      if (RelaxedPredicate.isDeep(query.predicate())) {
        Expr shallow = new RelaxedPredicate(query.predicate()).predicate();
        assertThat(RelaxedPredicate.isDeep(shallow)).as(query.text()).isFalse();
        for (int[] cut : truth.cuts()) {
          if (!truth.isTrue(new Query(query.text(), query.modality(), shallow), cut)) {
            assertThat(truth.isTrue(query, cut)).as("%s: %s", run, query.text()).isFalse();
            ruledOut++;
          }
        }
      }
    }
    assertThat(ruledOut).isGreaterThan(1_000);
  }

  @Test
  void threeLoopsTooLargeToWriteOutAreRuledOutByTheOuterTwo() {
    Detector detector = Detectors.withoutJoins(RandomRuns.of(1, 512, 20_000).trace());
    String query =
        "possibly any(any(r.x == p.x + q.x for r in procs) and p.up > q.up + 1000"
            + " for p, q in pairs(procs))";
    Decision decision = detector.decide(Queries.parse(query), 0, Workers.inline());
    assertThat(decision).isInstanceOf(Decision.NeverHeld.class);
    assertThat(decision.method()).startsWith("shallow+");
  }

  private static String condition(Random dice, int depth, List<String> bound) {
    String one = NAMES.get(dice.nextInt(3));
    String other = NAMES.get((NAMES.indexOf(one) + 1) % 3);
    int kind = depth == 0 ? 0 : dice.nextInt(8);
    if (kind == 0) {
      return "%s.x >= %s.up".formatted(process(dice, bound), process(dice, bound));
    }
    List<String> inner = new ArrayList<>(bound);
    inner.addAll(kind < 3 ? List.of() : kind == 3 ? List.of(one, other) : List.of(one));
    String first = condition(dice, depth - 1, inner);
    String second = condition(dice, dice.nextInt(depth), inner);
    String fold = dice.nextBoolean() ? "any" : "all";
    return switch (kind) {
      case 1 -> "(%s %s not %s)".formatted(first, dice.nextBoolean() ? "and" : "or", second);
      case 2 -> "(%s %s %s)".formatted(first, dice.nextBoolean() ? "and" : "or", second);
      case 3 -> "%s(%s for %s, %s in pairs(procs))".formatted(fold, first, one, other);
      case 4 -> "count(%s for %s in procs) > 1".formatted(first, one);
      case 5 -> "%s(%s for %s in procs)".formatted(fold, first, one);
      default -> "%s(%s for %s in procs if %s)".formatted(fold, first, one, second);
    };
  }

  private static String process(Random dice, List<String> bound) {
    return bound.isEmpty() ? "proc(\"n0\")" : bound.get(dice.nextInt(bound.size()));
  }
}
