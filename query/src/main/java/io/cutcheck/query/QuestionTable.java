package io.cutcheck.query;

import io.cutcheck.query.Toml.Table;
import io.cutcheck.trace.ValueType;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/** The table of one question in a suite's file. */
record QuestionTable(String name, Map<String, Object> keys, FileSettings file) {
  private static final List<String> KEYS =
      List.of(
          ("query expect budget tolerance unset unseen skew description owner fails_on cause"
                  + " follows_from")
              .split(" "));

  /** Every verdict carries them. */
  private static final int LONGEST_NOTE = 10_000;

  /** What a file's top level says of all its questions. A stored suite's path is null. */
  record FileSettings(
      Path path, Map<String, UnsetType> unset, Set<String> unseen, Optional<ClockSkew> skew) {
    static FileSettings of(Map<String, Object> top, Path path) throws SuiteError {
      QuestionTable table = new QuestionTable("the suite", top, null);
      return new FileSettings(
          path, Map.copyOf(table.unset()), Set.copyOf(table.strings("unseen")), table.skew());
    }
  }

  static QuestionTable of(String name, Object value, FileSettings file) throws SuiteError {
    if (value instanceof Table table) {
      return new QuestionTable(name, table.entries(), file);
    }
    throw new SuiteError(
        name
            + ": must be a table: write [name], and under it query = 'possibly ...'"
            + SpellingHint.among(name, List.of("include", "unset", "unseen", "skew", "reproduce")));
  }

  /** It has no bound yet: see {@link #skew(Optional)}. */
  Question question(Definitions definitions) throws SuiteError {
    if (!keys.containsKey("query") && keys.keySet().stream().noneMatch(KEYS::contains)) {
      String hint = SpellingHint.among(name, List.of("params", "define", DeriveTable.KEY));
      require(hint.isEmpty(), "has no query" + hint);
    }
    for (String key : keys.keySet()) {
      String hint =
          key.equals("include") || key.equals("reproduce")
              ? "; " + key + " belongs at the top of the file, before any [table]"
              : SpellingHint.among(key, KEYS);
      require(KEYS.contains(key), "unknown key " + Json.quote(key) + hint);
    }
    require(keys.containsKey("query"), "has no query");
    Query query;
    try {
      query = Queries.parse(string("query"), definitions);
      if (!definitions.derived().isEmpty() && cause(query).orElse(null) instanceof Cause cause) {
        query =
            Queries.parse(
                string("query"),
                definitions,
                Lists.flatMap(cause.readings(), it -> it.value().values()));
      }
    } catch (QueryError e) {
      throw SuiteError.at(name, e, string("query"));
    }
    // Questions that add nothing share the file's map.
    Map<String, UnsetType> unset = file.unset();
    if (keys.containsKey("unset")) {
      unset = new HashMap<>(unset);
      unset.putAll(unset());
    }
    Set<String> unseen = file.unseen();
    if (keys.containsKey("unseen")) {
      unseen = new HashSet<>(unseen);
      unseen.addAll(strings("unseen"));
    }
    return new Question(
        name,
        query,
        expect(query),
        budget(),
        tolerance(query),
        unset,
        unseen,
        ClockSkew.UNSTATED,
        notes(query));
  }

  /** The nearest setting: the table's, the command line's or its file's. */
  Optional<ClockSkew> skew(Optional<ClockSkew> commandLine) throws SuiteError {
    return skew().or(() -> commandLine).or(file::skew);
  }

  /** How many things this table's question keeps that are not written in the table. */
  long parts(Question question) {
    return question.query().source().parts()
        + (keys.containsKey("unset") ? file.unset().size() : 0L)
        + (keys.containsKey("unseen") ? file.unseen().size() : 0L)
        + question.notes().cause().map(Cause::parts).orElse(0L);
  }

  private Expectation expect(Query query) throws SuiteError {
    List<Expectation> suiting = Expectation.suiting(query);
    if (!keys.containsKey("expect")) {
      return suiting.getFirst();
    }
    Optional<Expectation> expect = Expectation.of(string("expect")).filter(suiting::contains);
    require(
        expect.isPresent(),
        suiting.stream()
            .sorted()
            .map(it -> Json.quote(it.word()))
            .collect(Collectors.joining(" or ", "expect must be ", " for this query")));
    return expect.orElseThrow();
  }

  private OptionalLong budget() throws SuiteError {
    Object steps = keys.get("budget");
    require(
        steps == null || steps instanceof Long count && count >= 0,
        "budget must be a number of steps, such as 100_000_000");
    return steps == null ? OptionalLong.empty() : OptionalLong.of((Long) steps);
  }

  private Tolerance tolerance(Query query) throws SuiteError {
    Object share = keys.get(Tolerance.KEY);
    if (share == null) {
      return Tolerance.NONE;
    }
    require(query.modality().isPeak(), "only \"highest\" and \"lowest\" can have a tolerance");
    Optional<Tolerance> tolerance =
        Tolerance.parse(share instanceof Number ? share.toString() : "");
    require(tolerance.isPresent(), "tolerance must be a share from 0 to 1, such as 0.05");
    return tolerance.orElseThrow();
  }

  private Question.Notes notes(Query query) throws SuiteError {
    List<Path> failsOn =
        SuiteReader.paths(
            name + ": fails_on", keys.getOrDefault("fails_on", List.of()), file.path());
    require(
        failsOn.isEmpty() || !query.modality().isMeasured(),
        "a peak never fails, so it can have no fails_on; ask \"possibly ... > limit\" as well");
    for (String key : List.of("description", "owner")) {
      require(
          string(key).length() <= LONGEST_NOTE, key + " may have " + LONGEST_NOTE + " characters");
    }
    List<String> leaders = strings(Consequences.KEY);
    require(
        !keys.containsKey("cause") && leaders.isEmpty() || !query.modality().isMeasured(),
        "a peak never fails, so it can have no cause and no follows_from");
    return new Question.Notes(
        string("description"), string("owner"), failsOn, cause(query), leaders);
  }

  private Optional<Cause> cause(Query query) throws SuiteError {
    if (!keys.containsKey("cause")) {
      return Optional.empty();
    }
    try {
      return Optional.of(Cause.parse(string("cause"), query, !expect(query).isMetBy(Status.HELD)));
    } catch (QueryError e) {
      throw SuiteError.at(name + ": cause", e, string("cause"));
    }
  }

  private List<String> strings(String key) throws SuiteError {
    Object value = keys.getOrDefault(key, List.of());
    require(
        value instanceof List<?> items && items.stream().allMatch(String.class::isInstance),
        key + " must be a list of strings, as in [\"a\", \"b\"]");
    return ((List<?>) value).stream().map(String.class::cast).distinct().toList();
  }

  private Map<String, UnsetType> unset() throws SuiteError {
    String advice = "unset gives each name its type's zero, as in { a = 0, b = false, c = \"\" }";
    Object given = keys.getOrDefault("unset", new Table(Map.of()));
    require(given instanceof Table, advice);
    Map<String, UnsetType> types = new HashMap<>();
    for (Map.Entry<String, Object> entry : ((Table) given).entries().entrySet()) {
      types.put(
          entry.getKey(),
          entry.getValue() instanceof Table sample
              ? mapSample(sample.entries())
              : UnsetType.plain(typeOfZero(entry.getValue(), advice)));
    }
    return types;
  }

  private UnsetType mapSample(Map<String, Object> sample) throws SuiteError {
    String advice =
        "unset declares a map by one key with its type's zero, as in { txn = { t0 = \"\" } }";
    require(sample.size() == 1, advice);
    String key = sample.keySet().iterator().next();

    return new UnsetType(typeOfZero(sample.get(key), advice), UnsetType.ofKey(key));
  }

  private ValueType typeOfZero(Object zero, String advice) throws SuiteError {
    ValueType type =
        Map.of(false, ValueType.BOOLEAN, 0L, ValueType.INTEGER, "", ValueType.STRING).get(zero);
    require(type != null, advice);
    return type;
  }

  private Optional<ClockSkew> skew() throws SuiteError {
    try {
      // The TOML parser keeps every finite number exact, and gives inf and nan as doubles.
      return Optional.ofNullable(keys.get("skew"))
          .map(value -> value instanceof Number ? value.toString() : "")
          .map(text -> ClockSkew.parse(text.replace("Infinity", "inf")));
    } catch (IllegalArgumentException e) {
      throw new SuiteError(name + ": " + e.getMessage());
    }
  }

  private String string(String key) throws SuiteError {
    Object value = keys.getOrDefault(key, "");
    require(value instanceof String, key + " must be a string");
    return (String) value;
  }

  private void require(boolean condition, String message) throws SuiteError {
    if (!condition) {
      throw new SuiteError(name + ": " + message);
    }
  }
}
