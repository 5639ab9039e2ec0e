package io.cutcheck.detect;

import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.detect.plan.Conclusion;
import io.cutcheck.query.Modality;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Says, for {@code explain}, what becomes of a question that the rules have left open. */
final class PlanSequel {
  private PlanSequel() {}

  static List<String> search(Conclusion.Open open) {
    EventOrder slice = open.order();
    // Without a skew's ticks.
    int events = slice.events().first(slice.trace().processNames().size());
    long covered = IntStream.range(0, events).filter(slice::isOpen).count();
    return List.of(
        "search: no fast method applies, because " + open.obstacle(),
        String.format(
            Locale.ROOT,
            "it covers %s, %,d of %,d events, and may end as incomplete",
            covered < events ? "a slice" : "the whole run",
            covered,
            events));
  }

  /**
   * @param when a clause that says when they have their turn
   * @param steps what they get of the default budget
   */
  static List<String> windows(Modality modality, String when, long steps) {
    return List.of(
        modality == Modality.DEFINITELY
            ? "gate+windows: "
                + when
                + ", a solver looks for a place that every schedule passes, and at which it can't"
                + " be false"
            : "windows: "
                + when
                + ", halves the run where the bound is highest, and gives each small part to a"
                + " solver",
        String.format(
            Locale.ROOT,
            "they get up to %,d steps of the default budget, and may leave it open too",
            steps));
  }
}
