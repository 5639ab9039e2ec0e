package io.cutcheck.check;

import io.cutcheck.query.Json;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Verdict;
import io.cutcheck.verify.Finding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/**
 * What a verdict says of the independent checker's examination: {@code "certified": "confirmed in
 * full"}, or something less, with the reason.
 */
public final class Certification {
  private static final String DETAIL = "certified";

  private Certification() {}

  static Verdict add(Verdict verdict, Finding finding) {
    String words = finding.isOpen() ? finding.toString() : finding.level().words();
    return verdict.withDetail(DETAIL, json -> json.writeString(words));
  }

  /** The words, if the verdict was certified. */
  public static Optional<String> in(Verdict verdict) {
    Json detail = verdict.details().get(DETAIL);
    try {
      return detail == null
          ? Optional.empty()
          : Optional.of(JsonReader.parse(detail.toBytes(), JsonReader::scalar));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Whether the checker examined the verdict, and took some of it on trust. */
  public static boolean isPartial(Verdict verdict) {
    return in(verdict).filter(words -> !words.equals("confirmed in full")).isPresent();
  }
}
