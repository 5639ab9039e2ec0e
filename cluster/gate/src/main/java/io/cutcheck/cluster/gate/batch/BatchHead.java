package io.cutcheck.cluster.gate.batch;

import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.batch.BatchRow;
import io.cutcheck.cluster.catalog.batch.BatchTable;
import io.cutcheck.cluster.catalog.batch.MemberTable;
import io.cutcheck.cluster.catalog.gate.GateRow;
import io.cutcheck.cluster.catalog.gate.GateTable;
import io.cutcheck.cluster.catalog.gate.Night;
import io.cutcheck.cluster.catalog.suite.SuiteRow;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.cluster.gate.Baseline;
import io.cutcheck.cluster.gate.history.BatchSize;
import io.cutcheck.view.digest.Shortfall;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A batch without its members.
 *
 * @param versions those that it was asked: first what bare names stand for, and the oldest first
 * @param exploratory the {@link ExploratorySuites} among them
 * @param shortfall null unless it is short, of its declared size or for any of those suites
 * @param hidden how many of its stored runs no client has been told of
 */
public record BatchHead(
    BatchRow row,
    List<Version> versions,
    List<Version> exploratory,
    Shortfall shortfall,
    int hidden) {
  /** A version of a suite, by its name in rows and by its name for clients. */
  public record Version(String exact, String shown) {
    /** It goes by its bare name only if that stands for no other version in this batch. */
    static Version of(Rows rows, BatchRow batch, String exact) {
      String usual = SuiteTable.displayName(rows, exact);
      boolean leadsToIt = BatchTable.suiteToRead(rows, batch, usual).orElse(exact).equals(exact);
      return new Version(exact, leadsToIt ? usual : exact);
    }

    public String suite() {
      return SuiteVersion.bareName(exact);
    }
  }

  /**
   * Finds a batch, and the version that a suite's name stands for in it.
   *
   * @param suite may be null
   */
  public record Find(String batch, String suite) implements Query<Find.Found> {
    /** Each is null if there is none. The shortfall is that for this suite. */
    public record Found(BatchHead head, Version version, Shortfall shortfall) {}

    @Override
    public Found read(Rows rows) {
      BatchRow row = BatchTable.BATCHES.get(rows, batch).map(BatchRow::readable).orElse(null);
      if (row == null) {
        return new Found(null, null, null);
      }
      Optional<Version> version =
          Optional.ofNullable(suite)
              .map(name -> BatchTable.suiteToRead(rows, row, name).orElse(name))
              .flatMap(name -> SuiteTable.resolve(rows, name))
              .map(found -> Version.of(rows, row, found.version()));
      return new Found(
          of(rows, row), version.orElse(null), shortfall(rows, row, version.stream()).orElse(null));
    }
  }

  static BatchHead of(Rows rows, BatchRow row) {
    Comparator<String> unboundLast =
        Comparator.comparing(
            exact ->
                !BatchTable.suiteToRead(rows, row, SuiteVersion.bareName(exact))
                    .equals(Optional.of(exact)));
    List<Version> versions =
        BatchTable.versions(rows, row.id())
            .sorted(
                unboundLast.thenComparingLong(
                    exact -> SuiteTable.resolve(rows, exact).map(SuiteRow::id).orElse(0L)))
            .map(exact -> Version.of(rows, row, exact))
            .toList();
    List<Version> exploratory = ExploratorySuites.among(rows, row.id(), versions);
    Optional<Shortfall> shortfall =
        shortfall(rows, row, versions.stream().filter(it -> !exploratory.contains(it)));
    return new BatchHead(
        row, versions, exploratory, shortfall.orElse(null), MemberTable.hidden(rows, row.id()));
  }

  private static Optional<Shortfall> shortfall(Rows rows, BatchRow row, Stream<Version> versions) {
    int runs = row.counts().stored() + row.counts().expired();
    Integer declared = row.declared().runs().value();
    String line = Baseline.of(row).nightsOf();
    if (declared != null || line == null) {
      return BatchSize.shortfall(row, runs, Stream.of());
    }
    return versions.flatMap(it -> undeclaredShortfall(rows, row, runs, it).stream()).findFirst();
  }

  /** A line's nights may grow or shrink later, so a batch that was gated keeps what it was told. */
  private static Optional<Shortfall> undeclaredShortfall(
      Rows rows, BatchRow row, int runs, Version version) {
    if (GateTable.answer(rows, row.id(), version.exact()).orElse(null) instanceof GateRow gate
        && gate.runs() == runs) {
      return BatchSize.asGated(row, gate);
    }
    List<Night> usual =
        BatchSize.usual(rows, version.suite(), Baseline.of(row).nightsOf(), row.id());
    return BatchSize.shortfall(row, runs, usual.stream());
  }

  /** Those of one bare name. */
  public List<Version> versionsOf(String suite) {
    return versions.stream().filter(version -> version.suite().equals(suite)).toList();
  }
}
