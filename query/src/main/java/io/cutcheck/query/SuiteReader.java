package io.cutcheck.query;

import io.cutcheck.query.Definitions.Definition;
import io.cutcheck.query.Toml.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Reads one suite, with the files that it includes. It collects all their tables first, since any
 * question may use any file's parameters and definitions.
 */
public final class SuiteReader {
  private static final int MOST_FILES = 256;

  private static final int BYTES_A_WEIGHT = 35;

  /** Questions of this weight stay in memory: about 50 MB, or a sixteenth of the heap. */
  private static final long KEPT_WEIGHT =
      Math.max(1_500_000, Runtime.getRuntime().maxMemory() / 16 / BYTES_A_WEIGHT);

  private static final int CHARACTERS_A_PART = 3;
  private static final int EXPANDED_A_CHARACTER = 16;

  /** A question's table. The file is null unless it is an included one. */
  private record Entry(QuestionTable table, Path includedFile, Path identity) {}

  private final Suite.Overrides overrides;
  private final Map<String, Entry> entries = new LinkedHashMap<>();
  private final Parameters parameters = new Parameters();
  private final IncludingFiles includers = new IncludingFiles();
  private final List<Definition> definitions = new ArrayList<>();
  private final List<ModelTable> models = new ArrayList<>();
  private final List<DeriveTable> derived = new ArrayList<>();

  /** The settings of each file, after those of the files that it includes. */
  private final List<QuestionTable.FileSettings> files = new ArrayList<>();

  private final Map<String, QuestionTable.FileSettings> fileOfDerived = new HashMap<>();

  /**
   * For each file that was read, those that it includes, directly or not; null while it is open.
   */
  private final Map<Path, Set<Path>> included = new HashMap<>();

  /**
   * Questions that share a file's {@code unset} also share what it resolves to; null until then.
   */
  private final Map<Map<String, UnsetType>, Map<String, UnsetType>> resolvedUnset =
      new IdentityHashMap<>();

  private final long mostParts;
  private final boolean traced;
  private final boolean stored;

  /**
   * What the questions keep beyond their text, at up to 150 bytes each: expanded tokens, uses of
   * definitions and arguments, and copies of a file's {@code unset} names.
   */
  private long parts;

  private long keptWeight = KEPT_WEIGHT;
  private long length;
  private long expanded;
  private boolean selfContained = true;
  private Optional<CommandTemplate> reproduce = Optional.empty();

  public SuiteReader(Suite.Overrides overrides) {
    this(overrides, Suite.MAX_LENGTH);
  }

  /** A reader that refuses a suite as soon as it has more {@link #parts} than this. */
  public SuiteReader(Suite.Overrides overrides, long mostParts) {
    this(overrides, mostParts, true, false);
  }

  private SuiteReader(Suite.Overrides overrides, long mostParts, boolean traced, boolean stored) {
    this.stored = stored;
    this.mostParts = mostParts;
    this.overrides = overrides;
    this.traced = traced;
  }

  /** A reader for a suite that is stored already, in whose unused definitions errors may remain. */
  public static SuiteReader ofStored() {
    return new SuiteReader(Suite.Overrides.NONE, Suite.MAX_LENGTH, true, true);
  }

  /**
   * A reader for a suite that was stored before there were limits on its parts. To stay small, its
   * errors and warnings point to a query's use of a definition, and not into the definition.
   */
  public static SuiteReader beyondLimits() {
    return new SuiteReader(Suite.Overrides.NONE, Long.MAX_VALUE, false, true);
  }

  /** As on a smaller heap. */
  SuiteReader keeping(long weight) {
    keptWeight = weight;
    return this;
  }

  /** The suite in a file's text. With a null file, there is nothing for it to include. */
  public Suite read(String toml, Path file) throws SuiteError {
    collect(toml, file, true);
    return assemble(!stored);
  }

  /**
   * A suite of just this query, which has the names of the suite in a file's text, that file's
   * {@code skew}, and the {@code unset} and {@code unseen} at the top of all its files.
   */
  public Suite asking(String query, String toml, Path file) throws SuiteError {
    collect(toml, file, true);
    selfContained = false;
    Map<String, UnsetType> unset = new HashMap<>();
    Set<String> unseen = new HashSet<>();
    files.forEach(
        it -> {
          unset.putAll(it.unset());
          unseen.addAll(it.unseen());
        });
    var settings =
        new QuestionTable.FileSettings(file, Map.copyOf(unset), unseen, files.getLast().skew());
    entries.clear();
    entries.put(
        "query",
        new Entry(
            new QuestionTable("query", Map.of("query", query), settings), null, identity(file)));
    return assemble(false);
  }

  private Suite assemble(boolean checksUnused) throws SuiteError {
    Definitions shared =
        Definitions.of(parameters.resolve(overrides.parameters()), definitions, traced)
            .withModels(models)
            .withDerived(derived);
    if (entries.containsKey(DeriveTable.KEY) && !derived.isEmpty()) {
      throw new SuiteError("a question is named like the tables [derive.NAME]; rename it");
    }
    if (entries.containsKey("params") && !shared.parameters().isEmpty()
        || entries.containsKey("define") && !definitions.isEmpty()) {
      throw new SuiteError("a question is named like the table [params] or [define]; rename it");
    }
    if (entries.containsKey(ModelTable.KEY) && !models.isEmpty()) {
      throw new SuiteError("a question is named like the tables [model.NAME]; rename it");
    }
    if (entries.containsKey("reproduce") && reproduce.isPresent()) {
      throw new SuiteError("a question is named like the setting reproduce; rename it");
    }
    List<Entry> inOrder = List.copyOf(entries.values());
    var questions = new RereadQuestions(at -> reread(inOrder.get(at), shared));
    long written = 0;
    for (Entry entry : inOrder) {
      Question question;
      try {
        question = question(entry, shared);
      } catch (SuiteError e) {
        throw entry.includedFile() == null ? e : inFile(entry.includedFile(), e);
      }
      if (parts > mostParts) {
        throw new SuiteError(
            "the suite expands to more than %d tokens, uses of definitions and copies of unset names; split it"
                .formatted(mostParts));
      }
      written += question.query().written().length();
      questions.append(question, written + CHARACTERS_A_PART * parts <= keptWeight);
      expanded += question.query().text().length();
      expanded += question.notes().cause().map(Cause::length).orElse(0L);
      if (expanded > Suite.MAX_LENGTH) {
        throw new SuiteError("the suite expands to more than " + Suite.MAX_LENGTH + " characters");
      }
    }
    if (questions.isEmpty()) {
      throw new SuiteError("no queries; write a [table] for each, with query = 'possibly ...'");
    }
    Consequences.requireSound(questions);
    if (checksUnused) {
      UnusedDefinitions.requireSound(shared, questions);
    }
    return new Suite(unambiguous(chosen(questions.finished())), reproduce);
  }

  private Question reread(Entry entry, Definitions shared) {
    long counted = parts;
    try {
      return question(entry, shared);
    } catch (SuiteError e) {
      throw new IllegalStateException("a question no longer parses: " + e.getMessage(), e);
    } finally {
      parts = counted;
    }
  }

  private List<Question> unambiguous(List<Question> chosen) throws SuiteError {
    for (Question question : chosen) {
      Entry entry = entries.get(question.name());
      if (entry.table().skew(overrides.skew()).isEmpty()) {
        includers.requireOneReading(question, entry.identity());
      }
    }
    return chosen;
  }

  private Question question(Entry entry, Definitions shared) throws SuiteError {
    QuestionTable table = entry.table();
    Question question = resolved(withAbsencesOfDerived(table.question(shared)), shared);
    parts += table.parts(question);
    return question.withSkew(
        table.skew(overrides.skew()).orElse(includers.fallbackFor(entry.identity())));
  }

  /** A derived variable may read what its own file allows a run to lack, whichever file asks. */
  private Question withAbsencesOfDerived(Question question) {
    Additions additions = question.query().additions();
    if (additions.derived().isEmpty()) {
      return question;
    }
    Map<String, UnsetType> unset = new HashMap<>(question.unset());
    Set<String> unseen = new HashSet<>(question.unseen());
    for (DerivedVariable variable : additions.derived()) {
      QuestionTable.FileSettings own = fileOfDerived.getOrDefault(variable.name(), files.getLast());
      for (String text :
          Lists.flatMap(
              variable.rules(), rule -> List.copyOf(DeclaredAbsences.mentionedIn(rule)))) {
        if (own.unset().get(text) instanceof UnsetType type) {
          unset.putIfAbsent(text, type);
        }
        if (own.unseen().contains(text)) {
          unseen.add(text);
        }
      }
    }
    parts += unset.size() + unseen.size();
    return question.withUnset(unset).withUnseen(unseen);
  }

  private Question resolved(Question question, Definitions shared) {
    Map<String, UnsetType> declared = question.unset();
    Map<String, UnsetType> all = resolvedUnset.get(declared);
    if (all == null) {
      all = UnsetParameters.resolved(declared, shared);
      parts += all.equals(declared) ? 0 : all.size();
    }
    resolvedUnset.replace(declared, all);
    return question.withUnset(all);
  }

  /** What the suite that was read keeps of the heap, in characters of written text. */
  public long weight() {
    return length
        + Math.min(keptWeight, CHARACTERS_A_PART * parts)
        + expanded / EXPANDED_A_CHARACTER;
  }

  /** Whether the text that was read says all there is to say, with no other file or override. */
  public boolean isSelfContained() {
    return selfContained && overrides.equals(Suite.Overrides.NONE);
  }

  private List<Question> chosen(List<Question> all) throws SuiteError {
    for (Glob glob : overrides.only()) {
      if (entries.keySet().stream().noneMatch(glob::matches)) {
        throw new SuiteError(
            "--only %s matches no question%s"
                .formatted(glob.pattern(), SpellingHint.among(glob.pattern(), entries.keySet())));
      }
    }
    if (overrides.only().isEmpty()) {
      return all;
    }
    Set<String> kept = new HashSet<>(entries.keySet());
    kept.removeIf(name -> overrides.only().stream().noneMatch(glob -> glob.matches(name)));
    return all.stream()
        .filter(question -> kept.contains(question.name()))
        .map(question -> question.followingOnly(kept))
        .toList();
  }

  private void collect(String toml, Path file, boolean first) throws SuiteError {
    length += toml.length();
    if (length > Suite.MAX_LENGTH) {
      throw tooLong();
    }
    Map<String, Object> top = new LinkedHashMap<>(Toml.parse(toml).entries());
    Map<String, Object> settings = new HashMap<>();
    for (String key :
        List.of(
            "include",
            "params",
            "define",
            "unset",
            "unseen",
            "skew",
            "reproduce",
            DeriveTable.KEY,
            ModelTable.KEY)) {
      if (top.containsKey(key)
          && !(top.get(key) instanceof Table table
              && table.entries().containsKey("query")
              && !(table.entries().get("query") instanceof Table))) {
        settings.put(key, top.remove(key));
      }
    }
    if (settings.containsKey("reproduce")) {
      CommandTemplate own = CommandTemplate.parse(settings.get("reproduce"));
      reproduce = Optional.of(reproduce.orElse(own));
    }
    Path identity = identity(file);
    included.put(identity, null);
    Set<Path> below = new HashSet<>();
    if (settings.containsKey("include")) {
      selfContained = false;
      if (file == null) {
        throw new SuiteError(
            "include: a stored suite must be self-contained; \"cutcheck submit\" sends one that"
                + " is");
      }
      for (Path other : paths("include", settings.get("include"), file)) {
        below.addAll(include(other));
      }
    }
    included.put(identity, below);
    Map<String, Object> params = table("params", settings);
    // TOML takes a line below [params] for a parameter, and those files would never be asked.
    if (!stored && String.valueOf(params.get("include")).contains(".toml")) {
      throw new SuiteError("params: include belongs at the top of the file, before any [table]");
    }
    parameters.add(params, identity, below);
    for (Map.Entry<String, Object> entry : table("define", settings).entrySet()) {
      if (!(entry.getValue() instanceof String text)) {
        throw new SuiteError(
            "define: %s must be an expression in quotes; a value belongs in [params]"
                .formatted(entry.getKey()));
      }
      definitions.add(Definition.parse(entry.getKey(), text));
    }
    for (Map.Entry<String, Object> entry : table(ModelTable.KEY, settings).entrySet()) {
      models.add(ModelTable.read(entry.getKey(), entry.getValue()));
    }
    for (Map.Entry<String, Object> entry : table(DeriveTable.KEY, settings).entrySet()) {
      derived.add(DeriveTable.read(entry.getKey(), entry.getValue()));
    }
    QuestionTable.FileSettings usual = QuestionTable.FileSettings.of(settings, file);
    usual.skew().ifPresent(skew -> includers.add(file, below, skew));
    files.add(usual);
    resolvedUnset.put(usual.unset(), null);
    table(DeriveTable.KEY, settings).keySet().forEach(name -> fileOfDerived.put(name, usual));
    for (Map.Entry<String, Object> table : top.entrySet()) {
      String name = table.getKey();
      Entry entry =
          new Entry(QuestionTable.of(name, table.getValue(), usual), first ? null : file, identity);
      if (entries.putIfAbsent(name, entry) instanceof Entry earlier) {
        throw new SuiteError(
            "%s: %s has a question of this name too; rename one"
                .formatted(name, earlier.includedFile()));
      }
    }
  }

  /** Reads a file once, however often it is included. Returns it with all that it includes. */
  private Set<Path> include(Path file) throws SuiteError {
    Path identity = identity(file);
    try {
      if (!included.containsKey(identity)) {
        if (included.size() == MOST_FILES) {
          throw new SuiteError("a suite may have " + MOST_FILES + " files");
        }
        collect(text(file), file, false);
      } else if (included.get(identity) == null) {
        throw new SuiteError("this file includes itself");
      }
    } catch (SuiteError e) {
      throw inFile(file, e);
    }
    Set<Path> all = new HashSet<>(included.get(identity));
    all.add(identity);
    return all;
  }

  private static String text(Path file) throws SuiteError {
    if (!Files.isRegularFile(file)) {
      throw new SuiteError("no such file; the path is relative to the file that includes it");
    }
    try {
      if (Files.size(file) > 4L * Suite.MAX_LENGTH) {
        throw tooLong();
      }
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new SuiteError("not UTF-8 text");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The same for every path to one file. A pipe has no real path, and a stored suite none. */
  private static Path identity(Path file) {
    try {
      return file == null ? null : file.toRealPath();
    } catch (IOException e) {
      return file;
    }
  }

  /** A list of paths, each relative to the file. */
  static List<Path> paths(String key, Object value, Path file) throws SuiteError {
    if (!(value instanceof List<?> names && names.stream().allMatch(String.class::isInstance))) {
      throw new SuiteError(key + " must be a list of paths, as in [\"a\", \"b\"]");
    }
    try {
      return file == null
          ? List.of()
          : names.stream().map(name -> file.resolveSibling((String) name)).toList();
    } catch (InvalidPathException e) {
      throw new SuiteError(key + ": " + e.getMessage());
    }
  }

  private static Map<String, Object> table(String key, Map<String, Object> settings)
      throws SuiteError {
    if (settings.getOrDefault(key, new Table(Map.of())) instanceof Table table) {
      return table.entries();
    }
    throw new SuiteError("%s must be a table: write [%1$s], and the names under it".formatted(key));
  }

  private static SuiteError tooLong() {
    return new SuiteError("the suite is longer than " + Suite.MAX_LENGTH + " characters");
  }

  private static SuiteError inFile(Path file, SuiteError error) {
    return new SuiteError(file + ": " + error.getMessage());
  }
}
