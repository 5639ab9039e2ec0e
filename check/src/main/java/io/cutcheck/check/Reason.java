package io.cutcheck.check;

import com.fasterxml.jackson.core.JsonGenerator;
import io.cutcheck.query.GraphNode;
import io.cutcheck.query.Json;
import io.cutcheck.query.JsonForm.Inline;
import io.cutcheck.query.JsonReader;
import io.cutcheck.query.Lists;
import io.cutcheck.query.Question;
import io.cutcheck.query.RecordJson;
import io.cutcheck.query.Surrogates;
import io.cutcheck.query.Verdict;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Why a predicate is true at its witness, small enough to read whatever the size of the run. The
 * terminal, the report and the page all render this one record. In each list the most important
 * entries come first.
 *
 * @param key the failure's cause in a few words, which are the same in all runs that have it
 * @param sentences the reason in words
 * @param culprit the event that it leads with: the one that tips the predicate or, for a question
 *     about the end, the one at which the deciding values parted or last changed
 * @param bindings what the query's names stand for
 * @param values the deciding variables and map entries
 * @param messages the deciding messages
 * @param leadUp other events on the way to the failure, in causal order
 * @param path the nodes of the path that makes a {@code cycle} or a {@code reaches} true, both ends
 *     included
 */
public record Reason(
    String key,
    List<String> sentences,
    Optional<DescribedEvent> culprit,
    List<Binding> bindings,
    List<Value> values,
    List<Message> messages,
    List<DescribedEvent> leadUp,
    Optional<List<GraphNode>> path)
    implements Json {
  /** The key of a verdict's details under which its reason lies. */
  public static final String DETAIL = "reason";

  private static final int LONGEST_STRING = 80;

  /**
   * An event, by its number in its process's log. The number 0, with line 0, is the state before
   * any event.
   */
  public record Place(String process, int event, String file, long line) {
    static Place of(Trace trace, int process, int number) {
      long line = number == 0 ? 0 : trace.lineOf(trace.events().event(process, number));
      return new Place(trace.processNames().get(process), number, trace.fileOf(process), line);
    }

    static Place of(Trace trace, int event) {
      return of(trace, trace.events().processOf(event), trace.events().numberOf(event));
    }

    /** As in {@code n1.jsonl:7}. */
    public String inWords() {
      return event == 0 ? "from the start" : file + ":" + line;
    }
  }

  /**
   * One name of the query, and what it stands for.
   *
   * @param kind "process", "state", "message" or "key"
   * @param value in words; a key is spelled as in a query
   * @param place the event that leads to the state, or that sends the message. A key has none
   */
  public record Binding(String name, String kind, String value, @Inline Optional<Place> place) {}

  /**
   * A value, spelled as in a query, and the event that gave it that value.
   *
   * @param variable a variable's name, or a form such as {@code txn["t17"]}, {@code len(txn)} or
   *     {@code ts}
   * @param state the number of the state that was read, if that is not the one at the cut
   */
  public record Value(@Inline Place since, String variable, String value, OptionalInt state) {}

  /**
   * A message, with the fields that the query reads, as in {@code credits = 40}.
   *
   * @param received its receive, if the cut has that
   */
  public record Message(
      @Inline Place sent,
      String to,
      boolean lost,
      String fields,
      @Inline("received_") Optional<Place> received) {}

  /** An event, with its label and the kinds of message that it sends. */
  public record DescribedEvent(@Inline Place place, String description) {}

  public Reason {
    sentences = List.copyOf(sentences);
    bindings = List.copyOf(bindings);
    values = List.copyOf(values);
    messages = List.copyOf(messages);
    leadUp = List.copyOf(leadUp);
  }

  /** A reason that no graph is part of. */
  public Reason(
      String key,
      List<String> sentences,
      Optional<DescribedEvent> culprit,
      List<Binding> bindings,
      List<Value> values,
      List<Message> messages,
      List<DescribedEvent> leadUp) {
    this(key, sentences, culprit, bindings, values, messages, leadUp, Optional.empty());
  }

  Reason withSentence(String last) {
    return new Reason(
        key,
        Lists.concat(sentences, List.of(last)),
        culprit,
        bindings,
        values,
        messages,
        leadUp,
        path);
  }

  Reason withKey(String stated) {
    return new Reason(stated, sentences, culprit, bindings, values, messages, leadUp, path);
  }

  /** The question must fit the run, and its predicate be true at the cut. */
  public static Reason of(Trace trace, Question question, int[] witness) {
    return new Checker(trace).explainer(question, SafePoint.ON_INTERRUPT).reasonAt(witness);
  }

  /** The reason that a verdict carries, whether it was made here or read from JSON. */
  public static Optional<Reason> in(Verdict verdict) {
    Json detail = verdict.details().get(DETAIL);
    if (detail == null || detail instanceof Reason) {
      return Optional.ofNullable((Reason) detail);
    }
    try {
      return Optional.of(parse(detail.toBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Also reads the reasons of 1.0, which lack some of the lists. */
  static Reason parse(byte[] json) throws IOException {
    return JsonReader.parse(json, reader -> RecordJson.read(Reason.class, reader.tree()));
  }

  /** A stored value as a query would spell it, with a long string cut short. */
  public static String spell(Trace trace, long value, ValueType type) {
    return switch (type) {
      case INTEGER -> Long.toString(value);
      case BOOLEAN -> Boolean.toString(value != 0);
      case STRING -> Json.quote(shorten(trace.strings().get(value)));
    };
  }

  static String shorten(String text) {
    return Surrogates.shorten(text, LONGEST_STRING);
  }

  @Override
  public void write(JsonGenerator json) throws IOException {
    RecordJson.write(this, json);
  }
}
