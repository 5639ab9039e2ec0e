package io.cutcheck.check.diagnosis;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.check.Reason;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonForm.Key;
import io.cutcheck.query.Outcome;
import io.cutcheck.query.RecordJson;
import io.cutcheck.query.Verdict;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;

/**
 * What follow-up questions have found out about a failed verdict. It is advice for a person, made
 * on request, and no part of the verdict. Whatever could not be found out cheaply is left out.
 *
 * @param sentences all of it in words
 * @param happened for a {@code held}: whether the predicate is true at some cut in timestamp order;
 *     empty if that may depend on how equal timestamps are ordered
 * @param margin for a {@code held}: the least bound on clock skew under which it is still held
 * @param nearest for a {@code never_held} or an {@code avoidable}: where it came closest
 */
public record Diagnosis(
    List<String> sentences,
    @Key("in_timestamp_order") Optional<Boolean> happened,
    Optional<BigDecimal> margin,
    @Key("nearest_miss") Optional<NearMiss> nearest)
    implements Json {
  /** The key of a verdict's details under which its diagnosis lies. */
  public static final String DETAIL = "diagnosis";

  /**
   * A consistent cut at which only one part of the predicate is false.
   *
   * @param part that part, as the query spells it
   * @param facts the values and messages that matter there
   */
  public record NearMiss(String part, Outcome.Witness cut, @Key("reason") Reason facts) {}

  public Diagnosis {
    sentences = List.copyOf(sentences);
  }

  static Diagnosis saying(List<String> sentences) {
    return new Diagnosis(sentences, Optional.empty(), Optional.empty(), Optional.empty());
  }

  /** The diagnosis that {@link Diagnoser} has added to this verdict, if any. */
  public static Optional<Diagnosis> in(Verdict verdict) {
    return verdict.details().get(DETAIL) instanceof Diagnosis diagnosis
        ? Optional.of(diagnosis)
        : Optional.empty();
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    RecordJson.write(this, json);
  }
}
