package io.cutcheck.cluster.catalog.suite;

import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.AuditTrail;
import io.cutcheck.cluster.catalog.call.Call;
import java.util.Optional;

/**
 * Stores the text of a suite, which the caller has parsed. The answer is empty if the name stands
 * for another text.
 *
 * @param name bare, but for {@link Mode#PUT}
 * @param spaceBytes what all versions together may take
 */
public record StoreSuite(
    Call call, Mode mode, String name, String text, int questions, long spaceBytes)
    implements Command<Optional<StoreSuite.Stored>> {
  /** Leaves numbers for all the edits that could follow. */
  private static final int HIGHEST_FIRST_NUMBER = 100_000_000;

  /** What happens if the bare name means another text. One that is free gets this meaning. */
  public enum Mode {
    /** Nothing is stored. */
    PUT,
    /** The text becomes a draft. */
    DRAFT,
    /** The text becomes the name's meaning. */
    EDIT
  }

  /**
   * @param version its exact name
   * @param displayName see {@link SuiteTable#displayName}
   */
  public record Stored(String version, String displayName, boolean created) {}

  @Override
  public Optional<Stored> apply(Transaction tx) {
    if (SuiteVersion.parse(name).orElse(null) instanceof SuiteVersion exact) {
      return mode == Mode.PUT ? putExact(tx, exact) : Optional.empty();
    }
    SuiteTable.BareName bare = SuiteTable.bareName(tx, name);
    String meaning = bare.meaning().value();
    if (meaning != null && SuiteTable.text(tx, meaning).orElseThrow().equals(text)) {
      SuiteTable.mean(tx, call, bare, meaning, bare.lastNumber());
      return store(tx, SuiteVersion.parse(meaning).orElseThrow());
    }
    if (meaning == null || mode == Mode.EDIT) {
      return mean(tx, bare, SuiteVersion.numbered(name, bare.lastNumber() + 1));
    }
    return mode == Mode.DRAFT ? store(tx, SuiteVersion.draft(name, text)) : Optional.empty();
  }

  /** Putting a version by its name must not edit a suite, nor take the name of another's draft. */
  private Optional<Stored> putExact(Transaction tx, SuiteVersion version) {
    if (SuiteVersion.parse(version.suite()).isPresent()) {
      return Optional.empty();
    }
    if (version.isDraft()) {
      boolean fits = version.equals(SuiteVersion.draft(version.suite(), text));
      return fits ? store(tx, version) : Optional.empty();
    }
    SuiteTable.BareName bare = SuiteTable.bareName(tx, version.suite());
    if (bare.lastNumber() == 0 && version.number() <= HIGHEST_FIRST_NUMBER) {
      return mean(tx, bare, version);
    }
    return SuiteTable.resolve(tx, name).flatMap(_ -> store(tx, version));
  }

  private Optional<Stored> mean(Transaction tx, SuiteTable.BareName bare, SuiteVersion version) {
    SuiteTable.mean(tx, call, bare, version.exactName(), version.number());
    AuditTrail.note(tx, call, "edit suite", version.exactName());
    return store(tx, version);
  }

  private Optional<Stored> store(Transaction tx, SuiteVersion version) {
    String exact = version.exactName();
    Optional<String> old = SuiteTable.text(tx, exact);
    if (old.isEmpty()) {
      SuiteTable.add(tx, version, text, questions);
      if (SuiteTable.bytes(tx) > spaceBytes) {
        throw Refusal.busy("the cluster has no space for more suites; raise --query-space");
      }
    }
    return old.orElse(text).equals(text)
        ? Optional.of(new Stored(exact, SuiteTable.displayName(tx, exact), old.isEmpty()))
        : Optional.empty();
  }
}
