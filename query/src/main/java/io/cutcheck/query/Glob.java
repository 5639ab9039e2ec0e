package io.cutcheck.query;

import java.util.Arrays;
import java.util.List;

/** A pattern for process names: {@code *} is any text and {@code ?} any one character. */
public record Glob(String pattern) {
  public static final Glob ALL = new Glob("*");

  /** The places of the names that match, ascending, as a new array. */
  public int[] placesIn(List<String> names) {
    boolean all = equals(ALL);
    int[] places = new int[names.size()];
    int count = 0;
    for (int place = 0; place < places.length; place++) {
      if (all || matches(names.get(place))) {
        places[count++] = place;
      }
    }
    return count == places.length ? places : Arrays.copyOf(places, count);
  }

  public boolean matches(String name) {
    // Only the last star ever needs another try, so a hostile pattern can't make this slow.
    int star = -1;
    int resume = 0;
    int at = 0;
    int read = 0;
    while (read < name.length()) {
      boolean more = at < pattern.length();
      if (more && pattern.charAt(at) == '*') {
        star = at++;
        resume = read;
      } else if (more && (pattern.charAt(at) == '?' || pattern.charAt(at) == name.charAt(read))) {
        at++;
        read++;
      } else if (star >= 0) {
        at = star + 1;
        read = ++resume;
      } else {
        return false;
      }
    }
    while (at < pattern.length() && pattern.charAt(at) == '*') {
      at++;
    }
    return at == pattern.length();
  }
}
