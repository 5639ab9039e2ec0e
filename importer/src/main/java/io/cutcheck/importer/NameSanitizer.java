package io.cutcheck.importer;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;

/** Turns any text into a distinct, legal process name that resembles it. */
final class NameSanitizer {
  private static final int LONGEST_STEM = 120;

  /** In lower case, as some file systems can't tell cases apart. */
  private final Set<String> taken = new HashSet<>();

  String claim(String wanted) {
    String legal =
        wanted
            .replaceAll("[^A-Za-z0-9_.:@-]", "_")
            .replace(".jsonl", "_jsonl")
            .replaceFirst("^(?![A-Za-z0-9])", "p");
    String stem = legal.substring(0, Math.min(legal.length(), LONGEST_STEM));
    String name = stem;
    for (int copy = 2; !taken.add(name.toLowerCase(Locale.ROOT)); copy++) {
      name = stem + "-" + copy;
    }
    return name;
  }
}
