package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable.BareName;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.query.Question;
import io.cutcheck.query.SuiteError;
import io.cutcheck.query.SuiteReader;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/**
 * The old versions kept each version of a suite as a text of its own: the first under the bare
 * name, and a deletion as an empty one.
 */
final class OldSuites {
  /** Version 1.0 knew no versions, so it may have had {@code s@v1} beside {@code s}. */
  private final Map<String, SuiteVersion> renamed = new HashMap<>();

  private final boolean hadNoVersions;

  OldSuites(OldTree tree) {
    Set<String> names = Set.copyOf(tree.names("/suites"));
    hadNoVersions = tree.read("/store").isEmpty();
    for (String name : names) {
      if (SuiteVersion.parse(name).orElse(null) instanceof SuiteVersion it
          && names.contains(it.suite())) {
        if (hadNoVersions) {
          // Both names must keep their meanings, so the bare one is numbered past the other.
          renamed.merge(
              it.suite(),
              SuiteVersion.numbered(it.suite(), it.number() + 1),
              BinaryOperator.maxBy(Comparator.comparingInt(SuiteVersion::number)));
        } else if (it.number() == 1) {
          // In 2.0 and 2.1 this name already meant the bare one's text.
          String text = tree.read("/suites/" + name, String.class).orElseThrow();
          renamed.put(name, SuiteVersion.draft(it.suite(), name + text));
        }
      }
    }
  }

  boolean areOfVersionOne() {
    return hadNoVersions;
  }

  /** Each name goes on meaning the text that it meant to the old version. */
  SuiteVersion version(String storedName) {
    return renamed.getOrDefault(
        storedName,
        SuiteVersion.parse(storedName).orElseGet(() -> SuiteVersion.numbered(storedName, 1)));
  }

  /** In any order. Drafts come in that of their creation, since the newest is preferred. */
  void add(Transaction tx, String storedName, String text) {
    SuiteVersion version = version(storedName);
    if (!text.isEmpty()) {
      SuiteTable.add(tx, version, text, questions(storedName, text).size());
    }
    int last = SuiteTable.NAMES.get(tx, version.suite()).map(BareName::lastNumber).orElse(0);
    if (version.number() > last) {
      var meaning = Setting.initially(text.isEmpty() ? null : version.exactName());
      SuiteTable.NAMES.put(
          tx, new BareName(version.suite(), meaning, version.number()), version.suite());
    }
  }

  /** Older versions have stored texts that would be refused today. */
  static List<Question> questions(String name, String text) {
    try {
      return SuiteReader.beyondLimits().read(text, null).questions();
    } catch (SuiteError e) {
      throw UpgradeRefused.unsound("the suite " + name + " can't be read: " + e.getMessage());
    }
  }
}
