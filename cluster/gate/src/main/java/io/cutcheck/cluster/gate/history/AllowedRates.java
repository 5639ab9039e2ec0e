package io.cutcheck.cluster.gate.history;

import io.cutcheck.cluster.catalog.gate.Rate;
import java.util.List;
import java.util.function.Function;

/**
 * An allowance: two counts of one rate, neither of which a batch may exceed. The higher one may
 * rest on more runs, and so tell more. A count of no runs says nothing.
 */
public record AllowedRates(Rate one, Rate other) {
  /** Each of the two. Until there is a second, the first stands for it. */
  public static final List<Function<AllowedRates, Rate>> COUNTS =
      List.of(AllowedRates::one, it -> it.other.runs() == 0 ? it.one : it.other);

  /** Of several bugs of one question together. */
  static AllowedRates ofAny(List<AllowedRates> all) {
    return new AllowedRates(
        Rate.ofAny(all.stream().map(AllowedRates::one).toList()),
        Rate.ofAny(all.stream().map(COUNTS.getLast()).toList()));
  }

  public Rate lower() {
    return one.lower(other);
  }
}
