package io.cutcheck.cluster.catalog.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutcheck.cluster.catalog.Counter;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.Table;
import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.call.Tombstones;
import io.cutcheck.cluster.catalog.cluster.ClusterState;
import java.util.Objects;
import java.util.Optional;

/** The versions, which stay for good since reports refer to them, and the bare names' meanings. */
public final class SuiteTable {
  /** The longest text that a suite may have, at three bytes a character. */
  public static final int MAX_BYTES = 12 << 20;

  /**
   * A bare name that has ever had a meaning.
   *
   * @param meaning a version's exact name, or null once the suite is deleted
   * @param lastNumber of its edits. A deletion uses one up
   */
  public record BareName(String name, Setting<String> meaning, int lastNumber) {
    /** Whether it has had several meanings. */
    public boolean isAmbiguous() {
      return lastNumber > 1;
    }
  }

  /** By bare name and label. */
  public static final Table<SuiteRow> VERSIONS = new Table<>("suite", SuiteRow.class);

  public static final Table<BareName> NAMES = new Table<>("suite-name", BareName.class);

  private static final Table<String> TEXTS = new Table<>("suite-text", String.class);
  private static final Counter BYTES = new Counter("suite-bytes");

  /** What a version takes besides its text. */
  private static final int ROW_BYTES = 512;

  private SuiteTable() {}

  /** The version that an exact name is, or that a bare one means now. */
  public static Optional<SuiteRow> resolve(Rows rows, String name) {
    return SuiteVersion.parse(name)
        .or(() -> NAMES.get(rows, name).map(it -> it.meaning.value()).flatMap(SuiteVersion::parse))
        .flatMap(version -> VERSIONS.get(rows, version.suite(), version.label()));
  }

  public static Optional<String> text(Rows rows, String exactName) {
    return TEXTS.get(rows, exactName);
  }

  public static String textHash(Rows rows, String exactName) {
    return Objects.requireNonNullElseGet(
        resolve(rows, exactName).orElseThrow().hash(),
        () -> SuiteRow.hashOf(text(rows, exactName).orElseThrow()));
  }

  /** Gives an earlier release's row its hash, so that not every job reads the text for it. */
  public static void completeRow(Transaction tx, String exactName) {
    SuiteRow old = resolve(tx, exactName).orElseThrow();
    if (old.hash() == null) {
      SuiteVersion version = SuiteVersion.parse(exactName).orElseThrow();
      var row = new SuiteRow(old.version(), old.id(), old.questions(), textHash(tx, exactName));
      VERSIONS.put(tx, row, version.suite(), version.label());
    }
  }

  /** The name by which clients know a version: bare while the suite has never been edited. */
  public static String displayName(Rows rows, String exactName) {
    SuiteVersion version = SuiteVersion.parse(exactName).orElseThrow();
    boolean ambiguous = NAMES.get(rows, version.suite()).filter(BareName::isAmbiguous).isPresent();
    return version.number() == 1 && !ambiguous ? version.suite() : exactName;
  }

  /** Adds a version that is not there yet. It gives no bare name a meaning. */
  public static void add(Transaction tx, SuiteVersion version, String text, int questions) {
    var row =
        new SuiteRow(version.exactName(), ClusterState.newId(tx), questions, SuiteRow.hashOf(text));
    VERSIONS.put(tx, row, version.suite(), version.label());
    TEXTS.put(tx, text, row.version());
    BYTES.add(tx, text.getBytes(UTF_8).length + ROW_BYTES);
  }

  /** What all versions take. */
  public static long bytes(Rows rows) {
    return BYTES.get(rows);
  }

  static BareName bareName(Rows rows, String name) {
    return NAMES
        .get(rows, name)
        .orElseGet(
            () -> new BareName(name, new Setting<>(null, Tombstones.at(rows, NAMES.key(name))), 0));
  }

  static void mean(Transaction tx, Call call, BareName old, String version, int lastNumber) {
    String what = "the suite " + old.name;
    Setting<String> meaning =
        old.meaning.value() == null
            ? old.meaning.add(tx, call, version, what)
            : old.meaning.set(tx, call, version, what);
    if (lastNumber == 0) {
      Tombstones.note(tx, NAMES.key(old.name));
    } else {
      NAMES.put(tx, new BareName(old.name, meaning, lastNumber), old.name);
    }
  }
}
