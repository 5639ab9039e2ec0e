package io.cutcheck.query;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.toml.TomlFactory;
import io.cutcheck.trace.ValueType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The questions that are asked of a run, in the order in which they are answered. */
public record Suite(List<Question> questions) {
  /** The longest suite, in characters. */
  public static final int MAX_LENGTH = 1 << 22;

  private static final List<String> KEYS = List.of("query", "expect", "budget", "unset", "skew");

  public Suite {
    questions = List.copyOf(questions);
  }

  /** Parses a suite's TOML. One fault anywhere refuses all of it. */
  public static Suite parse(String toml) throws SuiteError {
    return parse(toml, Optional.empty());
  }

  /** Parses a suite with the command line's skew, which wins over all but a query's own. */
  public static Suite parse(String toml, Optional<ClockSkew> commandLineSkew) throws SuiteError {
    if (toml.length() > MAX_LENGTH) {
      throw new SuiteError("the suite is longer than " + MAX_LENGTH + " characters");
    }
    String text = toml.startsWith("\uFEFF") ? toml.substring(1) : toml;
    List<Question> questions = new ArrayList<>();
    Map<String, ClockSkew> ownSkews = new HashMap<>();
    ClockSkew suiteSkew = ClockSkew.UNBOUNDED;
    try (JsonParser parser = new TomlFactory().createParser(text)) {
      parser.nextToken();
      for (String name; (name = parser.nextFieldName()) != null; ) {
        if (parser.nextToken() != JsonToken.START_OBJECT && name.equals("skew")) {
          suiteSkew = skew("the suite", parser);
        } else {
          questions.add(question(name, parser, ownSkews));
        }
      }
    } catch (JacksonException e) {
      String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new SuiteError(line + "not TOML: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (questions.isEmpty()) {
      throw new SuiteError("no queries; write a [table] for each, with query = 'possibly ...'");
    }
    ClockSkew usual = commandLineSkew.orElse(suiteSkew);
    questions.replaceAll(
        question -> question.withSkew(ownSkews.getOrDefault(question.name(), usual)));
    return new Suite(questions);
  }

  /** A text that parses to this suite. Each query has its own skew in it. */
  public String toToml() {
    StringBuilder toml = new StringBuilder();
    for (Question question : questions) {
      toml.append(
          "[%s]\nquery = %s\n".formatted(quoted(question.name()), quoted(question.query().text())));
      toml.append("expect = \"%s\"\n".formatted(question.expect().word()));
      question.budget().ifPresent(steps -> toml.append("budget = " + steps + "\n"));
      // As a float, since TOML's integers end at 64 bits.
      question
          .skew()
          .bound()
          .ifPresent(bound -> toml.append("skew = " + bound.toPlainString() + "e0\n"));
      new TreeMap<>(question.unset())
          .forEach(
              (name, type) -> toml.append("unset." + quoted(name) + " = " + type.sample() + "\n"));
    }
    return toml.toString();
  }

  private static String quoted(String text) {
    return Json.quote(text).replace("\u007f", "\\u007f");
  }

  private static Question question(String name, JsonParser parser, Map<String, ClockSkew> ownSkews)
      throws IOException, SuiteError {
    require(
        parser.currentToken() == JsonToken.START_OBJECT,
        name,
        "must be a table: write [name], and under it query = 'possibly ...'");
    Query query = null;
    String expect = null;
    OptionalLong budget = OptionalLong.empty();
    Map<String, UnsetType> unset = Map.of();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      switch (key) {
        case "query" -> query = query(name, string(name, parser));
        case "expect" -> expect = string(name, parser);
        case "budget" -> budget = OptionalLong.of(budget(name, parser));
        case "unset" -> unset = unset(name, parser);
        case "skew" -> ownSkews.put(name, skew(name, parser));
        default ->
            throw new SuiteError(
                name + ": unknown key " + Json.quote(key) + SpellingHint.among(key, KEYS));
      }
    }
    require(query != null, name, "has no query");
    Status status =
        expect == null ? Question.of(name, query).expect() : expect(name, expect, query);
    return new Question(name, query, status, budget, unset, ClockSkew.UNBOUNDED);
  }

  private static Query query(String name, String text) throws SuiteError {
    try {
      return Queries.parse(text);
    } catch (QueryError e) {
      throw new SuiteError(name + ": " + e.getMessage() + "\n" + e.span().underline(text));
    }
  }

  private static Status expect(String name, String word, Query query) throws SuiteError {
    Status other = query.modality() == Modality.POSSIBLY ? Status.NEVER_HELD : Status.AVOIDABLE;
    require(
        word.equals(Status.HELD.word()) || word.equals(other.word()),
        name,
        "expect must be \"held\" or \"" + other.word() + "\" for this query");
    return Status.of(word);
  }

  private static long budget(String name, JsonParser parser) throws IOException, SuiteError {
    require(
        parser.currentToken() == JsonToken.VALUE_NUMBER_INT
            && parser.getBigIntegerValue().bitLength() < Long.SIZE
            && parser.getLongValue() >= 0,
        name,
        "budget must be a number of steps, such as 100_000_000");
    return parser.getLongValue();
  }

  private static Map<String, UnsetType> unset(String name, JsonParser parser)
      throws IOException, SuiteError {
    String advice = "unset gives each name its type's zero, as in { a = 0, b = false, c = \"\" }";
    require(parser.currentToken() == JsonToken.START_OBJECT, name, advice);
    Map<String, UnsetType> types = new HashMap<>();
    for (String key; (key = parser.nextFieldName()) != null; ) {
      boolean map = parser.nextToken() == JsonToken.START_OBJECT;
      types.put(key, map ? mapSample(name, parser) : UnsetType.plain(zero(name, parser, advice)));
    }
    return types;
  }

  private static UnsetType mapSample(String name, JsonParser parser)
      throws IOException, SuiteError {
    String advice =
        "unset declares a map by one key with its type's zero, as in { txn = { t0 = \"\" } }";
    String key = parser.nextFieldName();
    require(key != null, name, advice);
    parser.nextToken();
    ValueType value = zero(name, parser, advice);
    require(parser.nextFieldName() == null, name, advice);
    boolean integer = key.matches("0|-?[1-9][0-9]{0,18}") && new BigInteger(key).bitLength() < 64;
    return new UnsetType(value, integer ? ValueType.INTEGER : ValueType.STRING);
  }

  private static ValueType zero(String name, JsonParser parser, String advice)
      throws IOException, SuiteError {
    ValueType type =
        switch (parser.currentToken()) {
          case VALUE_FALSE -> ValueType.BOOLEAN;
          case VALUE_NUMBER_INT -> parser.getText().equals("0") ? ValueType.INTEGER : null;
          case VALUE_STRING -> parser.getText().isEmpty() ? ValueType.STRING : null;
          default -> null;
        };
    require(type != null, name, advice);
    return type;
  }

  private static ClockSkew skew(String name, JsonParser parser) throws IOException, SuiteError {
    // The TOML parser keeps every finite number exact, and gives inf and nan as doubles.
    String text = parser.currentToken().isNumeric() ? parser.getText() : "";
    try {
      return ClockSkew.parse(text.replace("Infinity", "inf"));
    } catch (IllegalArgumentException e) {
      throw new SuiteError(name + ": " + e.getMessage());
    }
  }

  private static String string(String name, JsonParser parser) throws IOException, SuiteError {
    require(
        parser.currentToken() == JsonToken.VALUE_STRING,
        name,
        parser.currentName() + " must be a string");
    return parser.getText();
  }

  private static void require(boolean condition, String name, String message) throws SuiteError {
    if (!condition) {
      throw new SuiteError(name + ": " + message);
    }
  }
}
