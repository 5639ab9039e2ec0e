package io.cutcheck.verify.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Queries;
import io.cutcheck.query.Query;
import io.cutcheck.query.Status;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.testkit.BruteForce;
import io.cutcheck.testkit.RandomRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.verify.run.Run;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The join passes over pairs by {@link Handovers} and {@link PartnerBounds}, and misses none. */
class SkippedPairsTest {
  private static final int RUNS = Integer.getInteger("runs", 150);
  private static final int HOLDERS = 12;

  private static final Query COPIES_DISAGREE =
      Queries.parse(
          "possibly any(k in q.copy and p.copy[k] != q.copy[k] for p, q in pairs(procs) for k in"
              + " p.copy)");

  private static final Query QUEUE_JUMPED =
      Queries.parse(
          """
          possibly any(a.order == f.order and a.book == b.book and a.order < b.order
                       and b.order == g.order and g.trade < f.trade
                       for a in sent if a.kind == "order" for f in sent if f.kind == "fill"
                       for b in sent if b.kind == "order" for g in sent if g.kind == "fill")\
          """);

  @Test
  void manyHoldersDisagreeExactlyIfBruteForceSaysSo() {
    int held = 0;
    for (int seed = 0; seed < RUNS; seed++) {
      Trace trace = versions(new Random(seed * 7919L));
      ClockSkew skew = ClockSkew.parse(seed % 2 == 0 ? "inf" : Integer.toString(seed % 9));
      boolean truth = new BruteForce(trace, skew).status(COPIES_DISAGREE) == Status.HELD;
      held += truth ? 1 : 0;
      assertThat(holds(COPIES_DISAGREE, trace, skew, Meter.unlimited()))
          .as("seed %d", seed)
          .isEqualTo(truth);
    }
    assertThat(held).isBetween(RUNS / 5, RUNS - RUNS / 5);
  }

  @Test
  void aFillOutOfTurnIsFoundAmongOrdersWithoutFills() {
    for (int seed = 0; seed < RUNS; seed++) {
      boolean jumps = seed % 2 == 0;
      Trace trace = orders(new Random(seed * 7919L), 300, jumps);
      assertThat(holds(QUEUE_JUMPED, trace, ClockSkew.UNBOUNDED, Meter.unlimited()))
          .as("seed %d", seed)
          .isEqualTo(jumps);
    }
  }

  @Test
  void ordersWithoutFillsAreNotPairedWithAllOthers() {
    Meter meter = Meter.unlimited();
    Trace trace = orders(new Random(1), 10_000, false);
    assertThat(holds(QUEUE_JUMPED, trace, ClockSkew.UNBOUNDED, meter)).isFalse();
    assertThat(meter.used()).isLessThan(10_000 * 500);
  }

  private static boolean holds(Query query, Trace trace, ClockSkew skew, Meter meter) {
    var checker = new JoinChecker(new Run(trace));
    return checker
        .trueCut(query.predicate(), checker.allCuts(skew), JoinPlan.AS_WRITTEN, meter)
        .isPresent();
  }

  /**
   * A token takes each version to all holders, and then away again. Now and then one passes it on
   * before it drops its copy, and may tell a later holder that it has.
   */
  private static Trace versions(Random random) {
    var logs = new Logs();
    List<Integer> route = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      List<Integer> holders = new ArrayList<>(IntStream.range(0, HOLDERS).boxed().toList());
      Collections.shuffle(holders, random);
      route.addAll(holders);
    }
    if (random.nextInt(8) == 0) {
      for (int holder = 0; holder < 3; holder++) {
        logs.add(holder, "'init':{'copy':{'j':%d}}".formatted(1 + random.nextInt(2)));
        logs.add(holder, "'set':{'copy':{'j':null}}");
      }
    }
    int late = HOLDERS * (1 + 2 * random.nextInt(2)) + random.nextInt(HOLDERS);
    int told = late + 1 + random.nextInt(HOLDERS);
    for (int step = 0; step < route.size(); step++) {
      int round = step / HOLDERS;
      String set = "'set':{'copy':{'k':%s}}".formatted(round % 2 == 0 ? round + 1 : null);
      String receipts = step == 0 ? "" : "'t" + step + "'" + (step == told ? ",'done'" : "");
      String passing =
          "'recv':[%s],'send':[{'id':'t%d','to':'n%d'}]"
              .formatted(receipts, step + 1, route.get((step + 1) % route.size()));
      logs.add(route.get(step), step == late ? passing : passing + "," + set);
      if (step == late) {
        logs.add(
            route.get(step), set + ",'send':[{'id':'done','to':'n%d'}]".formatted(route.get(told)));
      }
    }
    return logs.trace();
  }

  /**
   * A third of the orders are filled, in turn within each book unless two neighbours are swapped.
   */
  private static Trace orders(Random random, int count, boolean jumps) {
    var logs = new Logs();
    String send = "'send':[{'id':'%s%d','to':'n0','data':{'kind':'%1$s','order':%2$d,'%s':%d}}]";
    List<Integer> filled = new ArrayList<>();
    for (int order = 0; order < count; order++) {
      logs.add(random.nextInt(8), send.formatted("order", order, "book", order / (count / 2)));
      if (random.nextInt(3) == 0) {
        filled.add(order);
      }
    }
    if (jumps) {
      int first = random.nextInt(filled.size() / 4);
      Collections.swap(filled, first, first + 1);
    }
    for (int trade = 0; trade < filled.size(); trade++) {
      logs.add(0, send.formatted("fill", filled.get(trade), "trade", trade - filled.size() / 8));
    }
    return logs.trace();
  }

  private static final class Logs {
    private final Map<String, StringBuilder> lines = new TreeMap<>();
    private int time;

    void add(int process, String fields) {
      String stamp = fields.startsWith("'init'") ? "" : "'ts':" + time++ + ",";
      lines
          .computeIfAbsent("n" + process + ".jsonl", _ -> new StringBuilder())
          .append(("{" + stamp + fields + "}\n").replace('\'', '"'));
    }

    Trace trace() {
      Map<String, String> texts = new TreeMap<>();
      lines.forEach((name, text) -> texts.put(name, text.toString()));
      return new RandomRun("made", texts).trace();
    }
  }
}
