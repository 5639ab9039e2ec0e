package io.cutcheck.view;

import io.cutcheck.trace.Trace;
import io.cutcheck.view.summary.RunSummary;
import io.cutcheck.view.summary.ValueRange;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The names and common strings of a run, which the page offers as completions.
 *
 * @param processes the first of their names
 */
public record RunVocabulary(
    List<Word> variables,
    List<Word> maps,
    List<Word> fields,
    List<String> kinds,
    List<String> labels,
    List<String> processes) {
  private static final int MOST_WORDS = 200;
  private static final int MOST_VALUES = 12;
  private static final int MOST_PROCESSES = 1024;
  private static final int LONGEST = 80;

  /** A name, the type of its values, and the commonest of them if they are strings. */
  public record Word(String name, String type, List<String> values) {}

  public static RunVocabulary of(Trace trace) {
    RunSummary summary = RunSummary.of(trace);
    return new RunVocabulary(
        words(summary.variables().stream().map(use -> word(use.name(), use.values()))),
        words(
            summary.maps().stream()
                .map(use -> word(use.variable().name(), use.variable().values()))),
        words(summary.fields().stream().map(use -> word(use.name(), use.values()))),
        strings(summary.kinds().stream().map(RunSummary.MessageKind::name), MOST_WORDS),
        strings(summary.labels().stream().flatMap(it -> it.commonest().stream()), MOST_WORDS),
        strings(trace.processNames().stream(), MOST_PROCESSES));
  }

  private static Word word(String name, ValueRange values) {
    return new Word(
        name,
        values.type().name().toLowerCase(Locale.ROOT),
        strings(values.commonest().stream(), MOST_VALUES));
  }

  private static List<Word> words(Stream<Word> all) {
    return all.filter(word -> word.name.length() <= LONGEST).limit(MOST_WORDS).toList();
  }

  private static List<String> strings(Stream<String> all, int most) {
    return all.filter(text -> !text.isEmpty() && text.length() <= LONGEST).limit(most).toList();
  }
}
