package io.cutcheck.cluster.gate;

import io.cutcheck.cluster.catalog.gate.IssueRow;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.gate.NightlyRates.Rate;
import io.cutcheck.view.issues.Fingerprint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** The rate at which a failure is muted, and when a batch goes beyond it. */
final class MuteRates {
  private static final int POOLED_BATCHES = 7;

  /** Laxer than a surge's, since a mute may rest on one small batch, and nothing else bounds it. */
  private static final double CHANCE = 0.01;

  private static final Rate NONE = new Rate(0, 0, false);

  /** One failure in one batch. */
  private record Sample(BatchFailures batch, Rate rate) {}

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

  /** What a person who mutes these now has seen. The oldest batch comes first. */
  static List<IssueRow.MutedFailure> measure(
      List<Fingerprint> prints, List<BatchFailures> batches) {
    return inEachWording(
        prints,
        batches,
        samples ->
            recent(samples.stream().map(Sample::rate).dropWhile(it -> it.failed() == 0).toList()));
  }

  /**
   * The same for a mute of an older version, which stored no rate, and excused no escalation
   * whether it came before the mute or after.
   */
  static List<IssueRow.MutedFailure> reconstruct(
      List<Fingerprint> prints,
      List<BatchFailures> batches,
      Predicate<BatchFailures> isBeforeMute) {
    return inEachWording(
        prints,
        batches,
        samples -> {
          List<Rate> seen =
              samples.stream()
                  .filter(it -> isBeforeMute.test(it.batch))
                  .map(Sample::rate)
                  .dropWhile(it -> it.failed() == 0)
                  .toList();
          // If those that were seen have expired, the earliest that are left are nearest to them.
          return untilEscalation(
              seen.isEmpty() ? samples.stream().map(Sample::rate).toList() : seen);
        });
  }

  /** Each fingerprint in each wording in which it gets a rate above zero. */
  private static List<IssueRow.MutedFailure> inEachWording(
      List<Fingerprint> prints, List<BatchFailures> batches, Function<List<Sample>, Rate> rateOf) {
    var muted = new ArrayList<IssueRow.MutedFailure>();
    for (Fingerprint print : prints) {
      var byWording = new LinkedHashMap<String, List<Sample>>();
      for (BatchFailures batch : batches) {
        if (batch.asked().get(print.question()) instanceof Night.Asked asked) {
          byWording
              .computeIfAbsent(asked.wording(), _ -> new ArrayList<>())
              .add(new Sample(batch, new Rate(batch.runs().count(print), asked.decided(), false)));
        }
      }
      byWording.forEach(
          (wording, samples) -> {
            Rate rate = rateOf.apply(samples);
            if (rate.failed() > 0) {
              muted.add(
                  new IssueRow.MutedFailure(
                      print.question(), wording, print.key(), rate.failed(), rate.runs()));
            }
          });
    }
    return muted;
  }

  /**
   * Over the last few batches up to the last that has it, or that one if it is beyond the others.
   */
  private static Rate recent(List<Rate> rates) {
    List<Rate> latestFirst =
        rates.reversed().stream().dropWhile(it -> it.failed() == 0).limit(POOLED_BATCHES).toList();
    Rate last = latestFirst.isEmpty() ? NONE : latestFirst.getFirst();
    Rate others = latestFirst.stream().skip(1).reduce(NONE, Rate::plus);
    return last.exceeds(others, CHANCE) ? last : last.plus(others);
  }

  private static Rate untilEscalation(List<Rate> rates) {
    Rate pooled = NONE;
    for (Rate rate : rates) {
      if (isBeyond(rate, pooled)) {
        break;
      }
      pooled = pooled.plus(rate);
    }
    return pooled;
  }
}
