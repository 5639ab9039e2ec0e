package io.cutcheck.verify.rules;

import io.cutcheck.query.Lists;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.proof.Derivation;
import io.cutcheck.verify.sums.SumBoundCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Guesses which of a proof's refutations is meant for which disjunct. They are named by their
 * processes. Those for the keys of one map all have the same, and are told apart by the ids of
 * their sums. Any refutation may be replayed on any case, so a wrong guess only costs steps.
 */
final class CaseHints {
  /** A disjunct's case, the refutations that name its sums, and all that name its processes. */
  private record Named(OpenCase open, List<Derivation> bySums, List<Derivation> byProcesses) {}

  private final List<Derivation.Case> cases;
  private final Function<OpenCase, SumBoundCheck> sums;
  private final Meter meter;
  private final List<Named> named = new ArrayList<>();
  private final Set<Derivation> placed = Collections.newSetFromMap(new IdentityHashMap<>());

  CaseHints(List<Derivation.Case> cases, Function<OpenCase, SumBoundCheck> sums, Meter meter) {
    this.cases = cases;
    this.sums = sums;
    this.meter = meter;
  }

  /** Takes the case of a disjunct that reads these processes, unless no refutation names them. */
  boolean add(int[] processes, Supplier<OpenCase> ofDisjunct) {
    List<Derivation> candidates = naming(processes);
    if (candidates.isEmpty()) {
      return false;
    }
    OpenCase open = ofDisjunct.get();
    List<Derivation> own =
        candidates.size() == 1 ? List.of() : Lists.filter(candidates, it -> namesSums(it, open));
    placed.addAll(own);
    named.add(new Named(open, own, candidates));
    return true;
  }

  /** Gives each case with its refutations, the likeliest first, less those of other cases' sums. */
  void forEach(BiConsumer<OpenCase, List<Derivation>> action) {
    for (Named it : named) {
      Stream<Derivation> guesses = it.byProcesses.stream().filter(each -> !placed.contains(each));
      action.accept(it.open, Stream.concat(it.bySums.stream(), guesses).toList());
    }
  }

  private boolean namesSums(Derivation refutation, OpenCase open) {
    return refutation instanceof Derivation.SumBounds step
        && Lists.any(
            step.bounds(),
            bound -> Lists.any(bound.mix(), it -> sums.apply(open).sum(it.sum()).isPresent()));
  }

  /** The refutations of the cases with just these processes, or else of those with more. */
  private List<Derivation> naming(int[] processes) {
    meter.charge(4L * cases.size() + processes.length);
    List<Derivation.Case> covering =
        cases.stream().filter(it -> Arrays.equals(it.processes(), processes)).toList();
    if (covering.isEmpty()) {
      covering =
          cases.stream()
              .filter(
                  it ->
                      IntStream.of(processes)
                          .allMatch(p -> Arrays.binarySearch(it.processes(), p) >= 0))
              .toList();
    }
    int fewest = covering.stream().mapToInt(it -> it.processes().length).min().orElse(0);
    return covering.stream()
        .filter(it -> it.processes().length == fewest)
        .map(Derivation.Case::refutation)
        .toList();
  }
}
