package io.cutcheck.cluster.migration;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Setting;
import io.cutcheck.cluster.catalog.suite.SuiteTable;
import io.cutcheck.cluster.catalog.suite.SuiteTable.BareName;
import io.cutcheck.cluster.catalog.suite.SuiteVersion;
import io.cutcheck.query.Question;
import io.cutcheck.query.Suite;
import io.cutcheck.query.SuiteError;
import java.util.List;

/**
 * The old versions kept each version of a suite as a text of its own: the first under the bare
 * name, and a deletion as an empty one.
 */
final class OldSuites {
  private OldSuites() {}

  static SuiteVersion version(String storedName) {
    return SuiteVersion.parse(storedName).orElseGet(() -> SuiteVersion.numbered(storedName, 1));
  }

  /** In any order. Drafts come in that of their creation, since the newest is preferred. */
  static void add(Transaction tx, String storedName, String text) {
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

  static List<Question> questions(String name, String text) {
    try {
      return Suite.parse(text).questions();
    } catch (SuiteError e) {
      throw UpgradeRefused.unsound("the suite " + name + " can't be read: " + e.getMessage());
    }
  }
}
