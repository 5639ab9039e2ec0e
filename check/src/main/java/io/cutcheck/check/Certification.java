package io.cutcheck.check;

import io.cutcheck.query.Verdict;
import io.cutcheck.verify.Finding;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a verdict says of the independent checker's examination: {@code "certified": "confirmed in
 * full"}, or something less, with the reason.
 */
public final class Certification {
  static final String DETAIL = "certified";

  private Certification() {}

  static Verdict add(Verdict verdict, Finding finding) {
    String words = finding.isOpen() ? finding.toString() : finding.level().words();
    return verdict.withDetail(DETAIL, json -> json.writeString(words));
  }

  /** For a verdict whose evidence is gone. */
  public static Verdict onTrust(Verdict verdict, String why) {
    return add(verdict, new Finding(Finding.Level.UNCONFIRMED, "taken on trust: " + why));
  }

  /** The words, if the verdict was certified. */
  public static Optional<String> in(Verdict verdict) {
    return verdict.text(DETAIL);
  }

  /** Whether the checker examined the verdict, and took some of it on trust. */
  public static boolean isPartial(Verdict verdict) {
    return in(verdict).filter(words -> !words.equals("confirmed in full")).isPresent();
  }

  /** The places of those of which that is so. */
  public static List<Integer> partialAmong(List<Verdict> verdicts) {
    return IntStream.range(0, verdicts.size())
        .filter(at -> isPartial(verdicts.get(at)))
        .boxed()
        .toList();
  }
}
