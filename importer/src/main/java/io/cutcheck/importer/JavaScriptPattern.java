package io.cutcheck.importer;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A regular expression as a browser reads it, with the multiline flag, as ShiViz sets it. Java
 * differs in bare braces, in what group names may hold, in character classes and in odd escapes.
 */
final class JavaScriptPattern {
  private static final Pattern QUANTIFIER = Pattern.compile("\\{\\d+(,\\d*)?}");
  private static final Pattern GROUP = Pattern.compile("\\(\\?P?<([^=!>][^>]*)>");
  private static final Pattern BACKREFERENCE = Pattern.compile("\\\\k<([^>]+)>");
  private static final String SHARED_ESCAPES = "bBcdDfnrsStuwWx";

  private final Map<String, String> javaNames = new LinkedHashMap<>();
  private final String source;
  private final Pattern pattern;
  private int at;

  JavaScriptPattern(String source) throws ImportException {
    this.source = source;
    StringBuilder java = new StringBuilder();
    while (at < source.length()) {
      java.append(translateNext());
    }
    try {
      pattern = Pattern.compile(java.toString(), Pattern.MULTILINE | Pattern.UNIX_LINES);
    } catch (PatternSyntaxException e) {
      throw new ImportException(
          "the pattern " + source + " is no regular expression: " + e.getDescription());
    }
  }

  Set<String> groupNames() {
    return javaNames.keySet();
  }

  Matcher matcher(CharSequence text) {
    return pattern.matcher(text);
  }

  /** Null if there is no such group, or it took no part in the match. */
  String group(MatchResult match, String name) {
    return javaNames.containsKey(name) ? match.group(javaNames.get(name)) : null;
  }

  /** Where the group starts, or -1 where {@link #group} is null. */
  int start(MatchResult match, String name) {
    return javaNames.containsKey(name) ? match.start(javaNames.get(name)) : -1;
  }

  /** The matched text, with blanks in place of these groups. */
  String without(MatchResult match, String... names) {
    char[] text = match.group().toCharArray();
    for (String name : names) {
      int start = Math.clamp(match.start(javaNames.get(name)) - match.start(), 0, text.length);
      int end = Math.clamp(match.end(javaNames.get(name)) - match.start(), start, text.length);
      Arrays.fill(text, start, end, ' ');
    }
    return new String(text);
  }

  private String translateNext() {
    MatchResult found;
    if ((found = take(GROUP)) != null) {
      return "(?<" + javaName(found.group(1)) + ">";
    }
    if ((found = take(BACKREFERENCE)) != null) {
      return "\\k<" + javaName(found.group(1)) + ">";
    }
    if ((found = take(QUANTIFIER)) != null) {
      return found.group();
    }
    char next = source.charAt(at++);
    return switch (next) {
      case '\\' -> escape(false);
      case '[' -> characterClass();
      case '{', '}' -> "\\" + next;
      default -> String.valueOf(next);
    };
  }

  private String characterClass() {
    if (source.startsWith("]", at) || source.startsWith("^]", at)) {
      boolean everything = source.charAt(at) == '^';
      at += everything ? 2 : 1;
      return everything ? "[\\s\\S]" : "(?!)";
    }
    StringBuilder members = new StringBuilder("[");
    for (char next = 0; next != ']' && at < source.length(); ) {
      next = source.charAt(at++);
      members.append(next == '\\' ? escape(true) : next == '[' || next == '&' ? "\\" + next : next);
    }
    return members.toString();
  }

  private String escape(boolean inClass) {
    if (at == source.length()) {
      return "\\";
    }
    char next = source.charAt(at++);
    return switch (next) {
      case 'v' -> "\\x0B";
      case '0' -> "\\x00";
      case 'b' -> inClass ? "\\x08" : "\\b";
      default ->
          Character.isLetter(next) && SHARED_ESCAPES.indexOf(next) < 0
              ? String.valueOf(next)
              : "\\" + next;
    };
  }

  private String javaName(String name) {
    return javaNames.computeIfAbsent(name, _ -> "g" + javaNames.size());
  }

  private MatchResult take(Pattern token) {
    Matcher matcher = token.matcher(source).region(at, source.length());
    if (!matcher.lookingAt()) {
      return null;
    }
    at = matcher.end();
    return matcher;
  }
}
