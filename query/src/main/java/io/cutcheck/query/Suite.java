package io.cutcheck.query;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The questions that are asked of a run, in the order in which they are answered.
 *
 * @param reproduce how a run is made again. It bears on no verdict
 */
public record Suite(List<Question> questions, Optional<CommandTemplate> reproduce) {
  /** The longest suite, in characters: all its files together, and all its expanded queries. */
  public static final int MAX_LENGTH = 1 << 22;

  /**
   * What the command line changes in a suite.
   *
   * @param skew wins over all but a query's own
   * @param parameters their values, as the command line spells them
   * @param only patterns for the names of the questions to keep; none keeps all
   */
  public record Overrides(
      Optional<ClockSkew> skew, Map<String, String> parameters, List<Glob> only) {
    public static final Overrides NONE = new Overrides(Optional.empty(), Map.of(), List.of());
  }

  public Suite {
    questions = questions instanceof RereadQuestions ? questions : List.copyOf(questions);
  }

  public Suite(List<Question> questions) {
    this(questions, Optional.empty());
  }

  /** Parses a self-contained suite. One fault anywhere refuses all of it. */
  public static Suite parse(String toml) throws SuiteError {
    return new SuiteReader(Overrides.NONE).read(toml, null);
  }

  /** A self-contained text that parses to this suite, but for the paths of {@code fails_on}. */
  public String toToml() {
    StringBuilder toml = new StringBuilder();
    reproduce.ifPresent(command -> set(toml, "reproduce", command.text()));
    Definitions shared = questions.getFirst().query().source().definitions();
    toml.append(shared.parameters().isEmpty() ? "" : "[params]\n");
    shared.parameters().forEach((name, value) -> set(toml, Toml.quote(name), value));
    toml.append(shared.definitions().isEmpty() ? "" : "[define]\n");
    shared.definitions().values().forEach(it -> set(toml, Toml.quote(it.title()), it.text()));
    shared.models().values().forEach(model -> toml.append(model.toToml()));
    shared.derived().values().forEach(it -> toml.append(it.table().toToml()));
    questions.forEach(question -> write(question, toml));
    return toml.toString();
  }

  private static void write(Question question, StringBuilder toml) {
    toml.append('[').append(Toml.quote(question.name())).append("]\n");
    set(toml, "query", question.query().written());
    set(toml, "expect", question.expect().word());
    question.notes().texts().forEach((key, text) -> set(toml, key, text));
    question.notes().cause().ifPresent(cause -> set(toml, "cause", cause.written()));
    if (!question.notes().followsFrom().isEmpty()) {
      set(toml, Consequences.KEY, question.notes().followsFrom());
    }
    if (!question.unseen().isEmpty()) {
      set(toml, "unseen", question.unseen().stream().sorted().toList());
    }
    question.budget().ifPresent(steps -> set(toml, "budget", steps));
    if (!question.tolerance().isNone()) {
      set(toml, Tolerance.KEY, question.tolerance());
    }
    if (question.skew().isStated()) {
      toml.append("skew = " + question.skew().toToml() + "\n");
    }
    new TreeMap<>(UnsetParameters.declared(question))
        .forEach(
            (name, type) ->
                toml.append("unset." + Toml.quote(name) + " = " + type.sample() + "\n"));
  }

  private static void set(StringBuilder toml, String key, Object value) {
    toml.append(key).append(" = ").append(Definitions.literal(value)).append('\n');
  }
}
