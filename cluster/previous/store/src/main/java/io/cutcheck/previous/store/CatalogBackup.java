package io.cutcheck.previous.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.cutcheck.previous.catalog.BackupFilter;
import io.cutcheck.previous.catalog.BatchTable;
import io.cutcheck.previous.catalog.Catalog;
import io.cutcheck.previous.catalog.RunManifest;
import io.cutcheck.previous.catalog.SharedRecords;
import io.cutcheck.cluster.common.NameRule;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * A backup of the catalog in a file. Each line is a record with its checksum: the shared records,
 * then every run's manifest, then the number of runs. It is taken while the cluster runs, and has
 * everything that was acknowledged before it began.
 */
public final class CatalogBackup {
  private static final String FORMAT = "cutcheck catalog backup 1";
  private static final int RUNS_AT_ONCE = 8;

  /** One line. Each has only its own keys. */
  record Line(String format, SharedRecords shared, RunManifest manifest, Integer runs) {}

  /** The file is no backup, or not a whole one. */
  public static final class Damaged extends IOException {
    Damaged(String why) {
      super("this is not a whole backup of a catalog: " + why);
    }
  }

  private final Path file;
  private final SharedRecords shared;
  private final int runs;
  private final Predicate<String> isSuite;

  private CatalogBackup(Path file, SharedRecords shared, int runs, Predicate<String> isSuite) {
    this.isSuite = isSuite;
    this.file = file;
    this.shared = shared;
    this.runs = runs;
  }

  /** The caller has caught up with the catalog. */
  public static void write(Catalog catalog, OutputStream out) throws IOException {
    RecordCodec.write(new Line(FORMAT, catalog.archive().sharedRecords(), null, null), out);
    int runs = 0;
    try (Stream<Optional<RunManifest>> manifests =
        catalog.runs().names().stream()
            .gather(Gatherers.mapConcurrent(RUNS_AT_ONCE, run -> manifest(catalog, run)))) {
      for (var each = manifests.flatMap(Optional::stream).iterator(); each.hasNext(); runs++) {
        out.write(RecordCodec.encode(new Line(null, null, each.next(), null)));
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    out.write(RecordCodec.encode(new Line(null, null, null, runs)));
  }

  /** Reads the file through, and fails unless it is whole. */
  public static CatalogBackup open(Path file) throws IOException {
    Line first = null;
    Line last = null;
    int count = 0;
    try (Stream<Line> lines = lines(file)) {
      for (var each = lines.iterator(); each.hasNext(); count++) {
        last = each.next();
        if (last.manifest() != null && !isWhole(last.manifest())
            || last.shared() != null && !isWhole(last.shared())) {
          throw new Damaged("line " + (count + 1) + " lacks a value, or has an impossible one");
        }
        first = count == 0 ? last : first;
      }
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    if (first == null || !FORMAT.equals(first.format()) || first.shared() == null) {
      throw new Damaged("it does not begin with \"" + FORMAT + "\"");
    }
    if (!Objects.equals(last.runs(), count - 2)) {
      throw new Damaged("lines are missing");
    }
    return new CatalogBackup(file, first.shared(), last.runs(), _ -> true);
  }

  /** The same, but it supplies only those of its suites whose texts pass this test. */
  public CatalogBackup withSuitesThat(Predicate<String> parse) {
    return new CatalogBackup(file, shared, runs, parse);
  }

  BackupFilter filterFor(Catalog catalog) throws Unavailable {
    return new BackupFilter(catalog, isSuite);
  }

  public int runs() {
    return runs;
  }

  SharedRecords sharedRecords() {
    return shared;
  }

  /** The checksums show damage but not editing, so these go through a {@link BackupFilter}. */
  Stream<RunManifest> manifests() throws IOException {
    return lines(file).map(Line::manifest).filter(Objects::nonNull);
  }

  private static boolean isWhole(RunManifest manifest) {
    return manifest.record() != null
        && manifest.record().trace() != null
        && manifest.record().batches().stream().allMatch(NameRule::isValid)
        && manifest.deletedBefore() != null
        && allOf(manifest.suites(), _ -> true)
        && allOf(manifest.checks(), check -> check.statuses() != null);
  }

  private static boolean isWhole(SharedRecords shared) {
    return allOf(shared.suites(), _ -> true)
        && allOf(shared.bindings(), _ -> true)
        && allOf(shared.issues(), _ -> true)
        && allOf(shared.started(), CatalogBackup::isTime)
        && allOf(shared.rejected(), uploads -> uploads.stream().allMatch(CatalogBackup::isWhole))
        && Stream.concat(shared.rejected().keySet().stream(), shared.started().keySet().stream())
            .allMatch(NameRule::isValid);
  }

  private static boolean isWhole(BatchTable.Rejected upload) {
    return upload != null
        && upload.problem() != null
        && upload.run() != null
        && upload.run().matches("(?!\\.\\.?$)[!-.0-~]+");
  }

  private static boolean isTime(String text) {
    try {
      Instant.parse(text);
      return true;
    } catch (DateTimeParseException no) {
      return false;
    }
  }

  private static <T> boolean allOf(Map<String, T> values, Predicate<T> sound) {
    return values != null && values.values().stream().allMatch(v -> v != null && sound.test(v));
  }

  private static Stream<Line> lines(Path file) throws IOException {
    return Files.lines(file, ISO_8859_1)
        .map(
            text -> {
              try {
                return RecordCodec.decode((text + "\n").getBytes(ISO_8859_1), Line.class)
                    .orElseThrow(() -> new Damaged("a line fails its checksum"));
              } catch (JsonProcessingException e) {
                throw new UncheckedIOException(
                    new Damaged("a line is no record: %.200s".formatted(e.getOriginalMessage())));
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
  }

  private static Optional<RunManifest> manifest(Catalog catalog, String run) {
    try {
      return catalog.archive().manifest(run);
    } catch (Unavailable e) {
      throw new UncheckedIOException(e);
    }
  }
}
