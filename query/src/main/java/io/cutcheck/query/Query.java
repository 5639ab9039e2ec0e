package io.cutcheck.query;

import java.util.Objects;
import java.util.Optional;

/**
 * A parsed query. Whether it fits a given run is a separate question.
 *
 * @param text what the spans of its expressions point into: the query with its parameters and
 *     definitions expanded
 * @param predicate for a peak, its integer expression
 * @param source the way back from that text to what was written
 * @param contradictions what is wrong with it as it was written, on any run
 * @param prepared shared with the questions that are made from this one
 */
public record Query(
    String text,
    Modality modality,
    Expr predicate,
    SourceMap source,
    SelfContradictions contradictions,
    QueryMarks marks,
    PreparedForms prepared) {
  private static final PreparedForms.Form<Boolean> IS_TABULAR = Expr::hasTabularForm;

  /** That of its predicate, which is looked for once. */
  public boolean hasTabularForm() {
    return prepared.get(IS_TABULAR, predicate);
  }

  public Additions additions() {
    return marks.additions();
  }

  public String written() {
    return source.written();
  }

  /** A part of the query as it was written, on one line and short enough for a message. */
  public String quote(Span span) {
    return source.quote(span);
  }

  /**
   * Whether it is a {@code for ...: definitely} or a {@code not linearizable}, and so no condition
   * on one cut.
   */
  public boolean judgesSchedules() {
    return predicate instanceof Tabular.ForEach || predicate instanceof Tabular.NotLinearizable;
  }

  /** The query as it reads under a bound on the clocks, which {@code timed} depends on. */
  public Query under(ClockSkew skew) {
    return marks.timed().isEmpty()
        ? this
        : asking(modality, marks.withTimed(predicate, skew.isBounded()));
  }

  Query withBareMinAllowed() {
    var lenient = new QueryMarks(marks.timed(), Optional.empty(), marks.additions());
    return new Query(text, modality, predicate, source, contradictions, lenient, prepared);
  }

  /** Another question, made from this one's expressions. */
  public Query asking(Modality newModality, Expr newPredicate) {
    return new Query(text, newModality, newPredicate, source, contradictions, marks, prepared);
  }

  /**
   * For a peak or a {@code finally}: whether its expression has this value at some consistent cut.
   */
  public Query reaching(long value) {
    return compared(Relation.EQUAL, value);
  }

  /** The same, where it is known to go no further. That may be far cheaper to see at a cut. */
  public Query reachingItsLimit(long value) {
    boolean highest = modality == Modality.HIGHEST;
    return value == (highest ? Long.MIN_VALUE : Long.MAX_VALUE)
        ? reaching(value)
        : passing(highest ? value - 1 : value + 1);
  }

  /** For a peak: whether its expression goes beyond this value at some consistent cut. */
  public Query passing(long value) {
    return compared(modality == Modality.HIGHEST ? Relation.GREATER : Relation.LESS, value);
  }

  /** The value joins the text, so that a proof that is tied to the text is tied to the value. */
  private Query compared(Relation relation, long value) {
    String longer = text + " " + value;
    Span place = new Span(text.length() + 1, longer.length());
    Expr comparison =
        new Expr.Comparison(
            relation,
            predicate,
            new Expr.IntegerLiteral(value, place),
            predicate.span().through(place));
    return new Query(
        longer, Modality.POSSIBLY, comparison, source, contradictions, marks, prepared);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Query it
        && text.equals(it.text)
        && modality == it.modality
        && predicate.equals(it.predicate)
        && written().equals(it.written());
  }

  @Override
  public int hashCode() {
    return Objects.hash(text, modality, predicate);
  }
}
