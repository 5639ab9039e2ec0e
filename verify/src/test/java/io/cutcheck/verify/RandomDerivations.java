package io.cutcheck.verify;

import io.cutcheck.query.ClockSkew;
import io.cutcheck.query.Query;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.query.proof.Flow;
import io.cutcheck.query.proof.Staircase;
import io.cutcheck.query.proof.SumBound;
import io.cutcheck.verify.column.RunColumns;
import io.cutcheck.verify.ground.Grounding;
import io.cutcheck.verify.order.RunClocks;
import io.cutcheck.verify.run.Run;
import io.cutcheck.verify.sums.LinearForms;
import io.cutcheck.verify.term.GroundTerm;
import io.cutcheck.verify.term.GroundTerm.Sum;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derivations as a forger would write them: well formed and about the right things, but arbitrary.
 */
final class RandomDerivations {
  private final Run run;
  private final Random random;
  private final LongArrayList sumIds = LongArrayList.of(0);

  RandomDerivations(Run run, Query query, Random random) {
    this.run = run;
    this.random = random;
    var order = new RunClocks(run).order(ClockSkew.UNBOUNDED);
    Meter meter = Meter.unlimited();
    addSums(
        Grounding.of(query.predicate(), false, order, new RunColumns(run), meter),
        new LinearForms(run, meter));
  }

  private void addSums(GroundTerm term, LinearForms forms) {
    if (term instanceof Sum || term instanceof Traffic) {
      sumIds.add(forms.of(term).weights().id());
    }
    term.operands().forEach(operand -> addSums(operand, forms));
  }

  Derivation next() {
    return random.nextInt(4) == 0 ? new Derivation.Induction(next(2)) : next(3);
  }

  private Derivation next(int depth) {
    int[] chain = chain();
    int process = random.nextInt(run.processes());
    return switch (random.nextInt(depth == 0 ? 4 : 17)) {
      case 0 -> Derivation.BOUNDS;
      case 1 -> new Derivation.Induction(Derivation.BOUNDS);
      case 2 -> new Derivation.TimeSplit(chain, several(chain.length + 1, () -> Derivation.BOUNDS));
      case 3 -> new Derivation.DirectMessages(process);
      case 4 -> new Derivation.TimeSplit(chain, several(chain.length + 1, () -> next(depth - 1)));
      case 5 ->
          new Derivation.SumSplit(sumId(), random.nextInt(-4, 8), next(depth - 1), next(depth - 1));
      case 6, 7, 8 -> new Derivation.SumBounds(several(2, this::sumBound), next(depth - 1));
      case 9 -> new Derivation.Staircases(several(12, this::staircase), next(depth - 1));
      case 10 -> new Derivation.CountWeakening(next(depth - 1));
      case 11 -> {
        int[] starts = random.ints(3, 0, run.length(process) + 1).sorted().distinct().toArray();
        int[] cases = random.ints(starts.length, -1, 2).toArray();
        yield new Derivation.StateSplit(process, starts, cases, several(2, () -> next(depth - 1)));
      }
      case 14 -> new Derivation.Boxes(next(depth - 1));
      case 13 -> new Derivation.Repayment(next(depth - 1));
      case 15, 16 -> new Derivation.Lockstep(next(depth - 1));
      case 12 -> new Derivation.Factoring(next(depth - 1));
      default ->
          new Derivation.Cases(
              several(2, () -> new Derivation.Case(processes(), next(depth - 1))), next(depth - 1));
    };
  }

  private long sumId() {
    return any(sumIds) * (random.nextBoolean() ? 1 : -1);
  }

  /** Events in a topological order, which are often a chain and often not. */
  private int[] chain() {
    return random
        .ints(random.nextInt(4), 0, run.events())
        .sorted()
        .distinct()
        .map(i -> run.topologicalOrder()[i])
        .toArray();
  }

  private int[] processes() {
    return IntStream.range(0, run.processes()).filter(_ -> random.nextInt(5) > 0).toArray();
  }

  private SumBound sumBound() {
    var mix =
        several(random.nextInt(1, 3), () -> new SumBound.Multiple(sumId(), random.nextInt(-1, 4)));
    int[] from = random.ints(6, 0, run.events()).toArray();
    int[] to = random.ints(6, 0, run.events()).toArray();
    for (int arc = 1; arc < from.length && run.messages() > 0; arc++) {
      int message = random.nextInt(run.messages());
      if (run.receive(message) != Run.LOST) {
        boolean backwards = arc > 2;
        from[arc] = backwards ? run.receive(message) : run.send(message);
        to[arc] = backwards ? run.send(message) : run.receive(message);
      }
    }
    Flow flow = new Flow(from, to, random.longs(6, 0, 4).toArray());
    var window = new SumBound.Window(random.nextInt(-1, 2), random.nextInt(4), flow);
    return new SumBound(mix, random.nextInt(-20, 5), chain(), List.of(window));
  }

  private Staircase staircase() {
    int[] events = chain();
    long[] levels = random.longs(events.length + 1, -4, 7).sorted().toArray();
    return new Staircase(processes(), random.nextBoolean(), levels, events);
  }

  private <T> List<T> several(int count, Supplier<T> one) {
    return Stream.generate(one).limit(count).toList();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
