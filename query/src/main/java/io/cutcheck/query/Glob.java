package io.cutcheck.query;

/** A pattern for process names: {@code *} is any text and {@code ?} any one character. */
public record Glob(String pattern) {
  public static final Glob ALL = new Glob("*");

  public boolean matches(String name) {
    if ("*".equals(pattern)) {
      return true;
    }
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
