package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.NightlyRates.Rate;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** The rate at which a failure is muted, and when a batch goes beyond it. */
final class MuteRates {
  private static final int POOLED_BATCHES = 7;

  /** Laxer than a surge's, since a mute may rest on one small batch, and nothing else bounds it. */
  private static final double CHANCE = 0.01;

  private MuteRates() {}

  /** Empty unless the mute has this failure, of a question that is worded so. */
  static Optional<Rate> of(IssueRow.Mute mute, Fingerprint print, String wording) {
    return mute.failures().stream()
        .filter(it -> print.equals(new Fingerprint(it.question(), it.key())))
        .filter(it -> it.wording().equals(wording))
        .findFirst()
        .map(it -> new Rate(it.failed(), it.runs(), false));
  }

  static boolean isBeyond(Rate rate, Rate muted) {
    return !rate.isRare() && rate.exceeds(muted, CHANCE);
  }

  /** Each fingerprint in each wording that some batch has it in. The oldest batch comes first. */
  static List<IssueRow.MutedFailure> measure(
      List<Fingerprint> prints, List<BatchFailures> batches, boolean seen) {
    var muted = new ArrayList<IssueRow.MutedFailure>();
    for (Fingerprint print : prints) {
      var byWording = new LinkedHashMap<String, List<Rate>>();
      for (BatchFailures batch : batches) {
        Night.Asked asked = batch.asked().get(print.question());
        int failed = batch.runs().count(print);
        if (asked != null && (failed > 0 || byWording.containsKey(asked.wording()))) {
          byWording
              .computeIfAbsent(asked.wording(), _ -> new ArrayList<>())
              .add(new Rate(failed, asked.decided(), false));
        }
      }
      byWording.forEach(
          (wording, rates) -> {
            Rate rate = recent(rates, seen);
            muted.add(
                new IssueRow.MutedFailure(
                    print.question(), wording, print.key(), rate.failed(), rate.runs()));
          });
    }
    return muted;
  }

  /**
   * Over the last few batches up to the last that has it. If that one is beyond the others, it is
   * what a person who has {@code seen} it means. An older mute was not meant for it.
   */
  private static Rate recent(List<Rate> rates, boolean seen) {
    List<Rate> latestFirst =
        rates.reversed().stream().dropWhile(it -> it.failed() == 0).limit(POOLED_BATCHES).toList();
    Rate last = latestFirst.getFirst();
    Rate others = latestFirst.stream().skip(1).reduce(new Rate(0, 0, false), Rate::plus);
    return !last.exceeds(others, CHANCE) ? last.plus(others) : seen ? last : others;
  }
}
