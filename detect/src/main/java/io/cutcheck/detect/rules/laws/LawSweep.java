package io.cutcheck.detect.rules.laws;

import io.cutcheck.detect.formula.Term;
import io.cutcheck.detect.induction.EventInduction;
import io.cutcheck.detect.plan.PlanningContext;
import io.cutcheck.detect.rules.laws.LawCandidates.Candidate;
import io.cutcheck.detect.rules.laws.LawCandidates.Hope;
import io.cutcheck.query.meter.Meter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * One induction for all candidates. Where a sum first changes, or stops being linear, the cuts that
 * show it are tried as witnesses. If that fails a few times, these sums are no laws, and it stops.
 */
final class LawSweep {
  private record Changes(IntArrayList events, LongArrayList amounts) {
    Changes() {
      this(new IntArrayList(), new LongArrayList());
    }
  }

  private static final int MOST_MISSES = 8;
  private static final int WORDS_PER_CHANGE = 2;

  private final List<Candidate> candidates;
  private final Predicate<int[]> isWitness;
  private final PlanningContext context;
  private final EventInduction induction;
  private final Int2ObjectMap<Changes> changes = new Int2ObjectOpenHashMap<>();
  private int[] witness;
  private int tries;
  private int misses;

  LawSweep(
      List<Candidate> candidates,
      Predicate<int[]> isWitness,
      PlanningContext context,
      Meter meter) {
    this.candidates = candidates;
    this.isWitness = isWitness;
    this.context = context;
    List<Term> sums = candidates.stream().map(Candidate::sum).toList();
    this.induction = new EventInduction(sums, false, context, meter);
  }

  /** Returns a witness, or else tells of each sum that has turned out constant or linear. */
  Optional<int[]> run(BiConsumer<Candidate, Term> linear) {
    BitSet proved = induction.sweep(this::changed);
    proved.stream()
        .forEach(
            sum -> {
              Candidate candidate = candidates.get(sum);
              Changes all = changes.getOrDefault(sum, new Changes());
              linear.accept(
                  candidate,
                  context.linearizer().ofChanges(candidate.first(), all.events, all.amounts));
            });
    return Optional.ofNullable(witness);
  }

  private boolean changed(int sum, int event, OptionalLong amount) {
    boolean goesOn = amount.isPresent() && candidates.get(sum).hope() == Hope.LINEAR;
    if ((!goesOn || !changes.containsKey(sum)) && tries++ < MOST_MISSES) {
      witness = induction.tellingCuts().stream().filter(isWitness).findFirst().orElse(null);
    }
    if (witness != null || !goesOn && ++misses > MOST_MISSES) {
      induction.stop();
    }
    if (goesOn) {
      context.formulas().memory().keep(WORDS_PER_CHANGE);
      Changes all = changes.computeIfAbsent(sum, _ -> new Changes());
      all.events.add(event);
      all.amounts.add(amount.getAsLong());
    }
    return goesOn;
  }
}
