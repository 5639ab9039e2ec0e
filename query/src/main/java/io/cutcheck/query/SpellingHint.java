package io.cutcheck.query;

import java.util.Collection;
import java.util.Locale;

/** Finds the name that a misspelt one was probably meant to be. */
public final class SpellingHint {
  private static final int LONGEST_NAME = 128;
  private static final int MOST_CANDIDATES = 10_000;

  private SpellingHint() {}

  /** The end of an error message that suggests the nearest candidate, or nothing. */
  public static String among(String word, Collection<String> candidates) {
    if (word.length() > LONGEST_NAME) {
      return "";
    }
    String best = null;
    int tooFar = Math.min(4, 2 + word.length() / 4);
    for (String candidate : candidates.stream().limit(MOST_CANDIDATES).toList()) {
      if (Math.abs(candidate.length() - word.length()) < tooFar) {
        int distance = distance(word.toLowerCase(Locale.ROOT), candidate.toLowerCase(Locale.ROOT));
        if (distance < tooFar && distance < candidate.length()) {
          best = candidate;
          tooFar = distance;
        }
      }
    }
    return best == null ? "" : "; did you mean " + Json.quote(best) + "?";
  }

  /** Edit distance, in which swapping two neighbours is one edit. */
  private static int distance(String a, String b) {
    int[][] cost = new int[a.length() + 1][b.length() + 1];
    for (int i = 0; i <= a.length(); i++) {
      for (int j = 0; j <= b.length(); j++) {
        if (i == 0 || j == 0) {
          cost[i][j] = i + j;
          continue;
        }
        int replace = cost[i - 1][j - 1] + (a.charAt(i - 1) == b.charAt(j - 1) ? 0 : 1);
        cost[i][j] = Math.min(replace, 1 + Math.min(cost[i - 1][j], cost[i][j - 1]));
        if (i > 1
            && j > 1
            && a.charAt(i - 1) == b.charAt(j - 2)
            && a.charAt(i - 2) == b.charAt(j - 1)) {
          cost[i][j] = Math.min(cost[i][j], cost[i - 2][j - 2] + 1);
        }
      }
    }
    return cost[a.length()][b.length()];
  }
}
