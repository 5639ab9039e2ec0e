package io.cutcheck.verify.join;

import io.cutcheck.query.Expr;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.verify.batch.BlockContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans and sizes that no engine would choose. None may change an answer. */
public record RandomPlans(Random random) {
  /** The names in any order, some left out or repeated, and the processes in any groups. */
  public JoinPlan plan(Expr predicate, int processes) {
    if (random.nextInt(4) == 0) {
      return JoinPlan.AS_WRITTEN;
    }
    List<JoinPlan.Name> names = new ArrayList<>();
    for (JoinPlan.Name name : names(predicate).toList()) {
      for (int copies = random.nextInt(8) == 0 ? 2 * random.nextInt(2) : 1; copies > 0; copies--) {
        names.add(name);
      }
    }
    Collections.shuffle(names, random);
    int count = 1 + random.nextInt(Math.max(2, processes / 3));
    Collection<List<Integer>> groups =
        IntStream.range(0, processes)
            .boxed()
            .collect(Collectors.groupingBy(_ -> random.nextInt(count)))
            .values();
    return new JoinPlan(
        List.of(names),
        groups.stream().map(group -> group.stream().mapToInt(it -> it).toArray()).toList());
  }

  private static Stream<JoinPlan.Name> names(Expr expr) {
    Stream<JoinPlan.Name> own =
        expr instanceof Expr.Aggregate it
            ? it.clauses().stream()
                .map(Expr.Clause::domain)
                .flatMap(
                    domain ->
                        domain.names().stream().map(name -> new JoinPlan.Name(name, domain.span())))
            : Stream.empty();
    return Stream.concat(own, expr.children().stream().flatMap(RandomPlans::names));
  }

  /** Mostly with batches and zones so small that a tiny run fills many. */
  JoinChecker checker(JoinChecker usual) {
    BlockContext.Sizes sizes =
        random.nextInt(4) == 0
            ? BlockContext.Sizes.USUAL
            : new BlockContext.Sizes(2 + random.nextInt(15), 2 + random.nextInt(2));
    return new JoinChecker(usual.columns(), usual.clocks(), sizes);
  }
}
