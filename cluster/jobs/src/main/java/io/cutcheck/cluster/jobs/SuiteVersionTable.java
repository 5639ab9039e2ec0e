package io.cutcheck.cluster.jobs;

import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.common.Unavailable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Lets a suite be edited and deleted under its name, though no stored text ever changes or goes,
 * since reports refer to it. An edit adds a version, and a deletion adds an empty one. Nothing else
 * changes what a bare name means. The caller has caught up with the catalog.
 */
public final class SuiteVersionTable {
  /** A version, and whether the call that returns it has made it. */
  public record Stored(SuiteVersion version, boolean created) {}

  /** Texts are only ever added, so within a session their count tells if the index is current. */
  private record Index(
      long session, int count, SortedMap<String, List<SuiteVersion>> newestFirst) {}

  /** However little the ad-hoc queries are given. */
  public static final long LEAST_SPACE_BYTES = 256 << 20;

  /**
   * Leaves numbers for all the edits that could follow. Beyond nine digits a name is no version's.
   */
  private static final int HIGHEST_FIRST_NUMBER = 100_000_000;

  private final Catalog catalog;
  private final SuiteQuota quota;
  private volatile Index index = new Index(0, -1, new TreeMap<>());

  /** All texts together may take so many bytes, if each ZooKeeper server has room for that. */
  public SuiteVersionTable(Catalog catalog, long spaceBytes) {
    this.catalog = catalog;
    this.quota = new SuiteQuota(catalog, spaceBytes);
  }

  /**
   * What a name may stand for: the version that it names, or else all: the newest edit first, and
   * drafts last.
   */
  public List<SuiteVersion> candidates(String name) throws Unavailable {
    Optional<SuiteVersion> exact = SuiteVersion.parse(name);
    return exact.isPresent() ? List.of(exact.get()) : index().getOrDefault(name, List.of());
  }

  /** The version that a name means now, which may mark a deletion. */
  public Optional<SuiteVersion> meaning(String name) throws Unavailable {
    Optional<SuiteVersion> exact = SuiteVersion.parse(name);
    if (exact.isPresent()) {
      if (catalog.missing().awaitsSurvey()
          && catalog.suites().read(exact.get().storedName()).isEmpty()) {
        catalog.missing().requireSurveyed();
      }
      return exact;
    }
    catalog.missing().requireSurveyed();
    return edits(name).stream().findFirst();
  }

  /**
   * Of these stored texts, the one that a reader of the name wants: an edit before a draft, and the
   * newest.
   */
  public Optional<SuiteVersion> preferred(String name, List<String> storedNames)
      throws Unavailable {
    SuiteVersion best = null;
    for (SuiteVersion version : candidates(name)) {
      if (storedNames.contains(version.storedName())
          && (best == null || best.isDraft() && created(version) > created(best))) {
        best = version;
      }
    }
    return Optional.ofNullable(best);
  }

  /** Empty if there is no such version, or it marks a deletion. */
  public Optional<String> text(SuiteVersion version) throws Unavailable {
    return catalog.suites().read(version.storedName()).filter(text -> !text.isEmpty());
  }

  /** The candidates that have a text. */
  public List<String> exactNames(String name) throws Unavailable {
    catalog.missing().requireSurveyed();
    var names = new ArrayList<String>();
    for (SuiteVersion version : candidates(name)) {
      text(version).ifPresent(_ -> names.add(version.exactName()));
    }
    return names;
  }

  /** The newest version of each suite that is not deleted, sorted by name. */
  public List<SuiteVersion> current(String prefix) throws Unavailable {
    catalog.missing().requireSurveyed();
    var current = new ArrayList<SuiteVersion>();
    for (List<SuiteVersion> versions : index().values()) {
      SuiteVersion newest = versions.getFirst();
      if (newest.suite().startsWith(prefix)
          && !newest.isDraft()
          && (newest.number() == 1 || text(newest).isPresent())) {
        current.add(newest);
      }
    }
    return current;
  }

  /**
   * The name by which a client should refer to a stored text: bare while the suite has never been
   * edited.
   */
  public String displayName(String storedName) throws Unavailable {
    SuiteVersion version = SuiteVersion.ofStoredName(storedName);
    return edits(version.suite()).size() > 1 ? version.exactName() : storedName;
  }

  /** Whether it is a bare name that has had several meanings. */
  public boolean isAmbiguous(String name) throws Unavailable {
    return edits(name).size() > 1;
  }

  /** Stores the text unless the name stands for another. Empty if it does. */
  public Optional<Stored> put(String name, String text) throws Unavailable {
    recall();
    Optional<SuiteVersion> exact = SuiteVersion.parse(name);
    if (exact.isPresent()) {
      return mayStore(exact.get(), text) ? store(exact.get(), text) : Optional.empty();
    }
    Optional<SuiteVersion> newest = meaning(name);
    if (newest.isEmpty()) {
      return store(SuiteVersion.numbered(name, 1), text);
    }
    return store(text(newest.get()).isEmpty() ? next(newest.get()) : newest.get(), text);
  }

  /** Putting a version by its name must not edit a suite, nor take the name of another's draft. */
  private boolean mayStore(SuiteVersion version, String text) throws Unavailable {
    if (SuiteVersion.parse(version.suite()).isPresent()) {
      return false; // A first version is stored under the suite's name, and that is a version's.
    }
    List<SuiteVersion> edits = edits(version.suite());
    return version.isDraft()
        ? version.equals(SuiteVersion.draft(version.suite(), text))
        : edits.isEmpty() && version.number() <= HIGHEST_FIRST_NUMBER || edits.contains(version);
  }

  /**
   * A version with exactly this text. The bare name gets that meaning only if it has none. Empty if
   * the draft's name has another text, which takes a collision of hashes.
   */
  public Optional<Stored> draft(String suite, String text) throws Unavailable {
    Optional<Stored> underBareName = put(suite, text);
    return underBareName.isPresent() ? underBareName : store(SuiteVersion.draft(suite, text), text);
  }

  /** Makes the text the suite's newest version, unless it is that already. */
  public Stored add(String suite, String text) throws Unavailable {
    recall();
    for (int attempt = 0; attempt < Catalog.ATTEMPTS; attempt++) {
      List<SuiteVersion> versions = edits(suite);
      if (!versions.isEmpty() && text(versions.getFirst()).orElse("").equals(text)) {
        // The call that added it may have failed before the store had its copy.
        return store(versions.getFirst(), text).orElseThrow(() -> Catalog.contended(suite));
      }
      Optional<Stored> stored =
          store(
              versions.isEmpty() ? SuiteVersion.numbered(suite, 1) : next(versions.getFirst()),
              text);
      if (stored.isPresent()) {
        return stored.get();
      }
    }
    throw Catalog.contended(suite);
  }

  public void delete(String suite) throws Unavailable {
    recall();
    if (!edits(suite).isEmpty()) {
      add(suite, "");
    }
  }

  private void recall() throws Unavailable {
    catalog.suites().recall();
    catalog.missing().requireSurveyed();
  }

  private static SuiteVersion next(SuiteVersion version) {
    return SuiteVersion.numbered(version.suite(), version.number() + 1);
  }

  private List<SuiteVersion> edits(String suite) throws Unavailable {
    return candidates(suite).stream().filter(version -> !version.isDraft()).toList();
  }

  private long created(SuiteVersion version) throws Unavailable {
    return catalog.suites().created(version.storedName());
  }

  private Optional<Stored> store(SuiteVersion version, String text) throws Unavailable {
    String name = version.storedName();
    return switch (catalog
        .suites()
        .put(name, text, count -> quota.requireRoom(name, text, count))) {
      case CREATED -> Optional.of(new Stored(version, true));
      case SAME -> Optional.of(new Stored(version, false));
      case DIFFERENT -> Optional.empty();
    };
  }

  private SortedMap<String, List<SuiteVersion>> index() throws Unavailable {
    Index known = index;
    long session = catalog.session();
    if (known.session() != session || known.count() != catalog.suites().count()) {
      List<String> names = catalog.suites().names();
      var bySuite =
          names.stream()
              .map(SuiteVersion::ofStoredName)
              .sorted(Comparator.comparingInt(SuiteVersion::number).reversed())
              .collect(
                  Collectors.groupingBy(SuiteVersion::suite, TreeMap::new, Collectors.toList()));
      known = new Index(session, names.size(), bySuite);
      index = known;
    }
    return known.newestFirst();
  }
}
