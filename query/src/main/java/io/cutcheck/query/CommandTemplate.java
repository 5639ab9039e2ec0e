package io.cutcheck.query;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A suite's {@code reproduce}: a shell's command in which {@code {seed}} stands for that tag of a
 * run. It is printed, and never run. Tags are not trusted, since people paste the result.
 */
public record CommandTemplate(String text) {
  private static final int LONGEST = 2000;

  /** A shell's own {@code ${HOME}} is none, and nor is {@code {1..9}}. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?<!\\$)\\{(?!\\d+\\.\\.)([A-Za-z0-9][A-Za-z0-9_.:@-]*)}");

  private static final Pattern PLAIN_WORD = Pattern.compile("[A-Za-z0-9_@+:./-]+");

  static CommandTemplate parse(Object value) throws SuiteError {
    if (!(value instanceof String text)
        || text.isBlank()
        || text.length() > LONGEST
        || text.chars().anyMatch(Character::isISOControl)) {
      throw new SuiteError(
          "reproduce must be one line of at most %d characters, such as \"ledger --seed {seed}\""
              .formatted(LONGEST));
    }
    for (Matcher found = PLACEHOLDER.matcher(text); found.find(); ) {
      if (isQuotedAt(text, found.start())) {
        throw new SuiteError(
            "reproduce: write %s outside quotes and arithmetic; its value is quoted for you"
                .formatted(found.group()));
      }
    }
    return new CommandTemplate(text);
  }

  /** There, a value's own quotes would not protect it. */
  private static boolean isQuotedAt(String text, int place) {
    var open = new StringBuilder();
    int at = 0;
    while (at < place) {
      char next = text.charAt(at);
      char inner = open.isEmpty() ? ')' : open.charAt(open.length() - 1);
      if (next == inner && !open.isEmpty()) {
        open.setLength(open.length() - 1);
      } else if (inner != '\'' && (next == '`' || inner == ')' && "'\"".indexOf(next) >= 0)) {
        open.append(next);
      } else if (next == '(' && (inner == ')' || inner != '\'' && text.startsWith("$", at - 1))) {
        open.append(')');
      }
      at += next == '\\' && inner != '\'' ? 2 : 1;
    }
    // Two parentheses may be arithmetic, which evaluates quoted text too.
    return at > place || !open.toString().matches("\\)?");
  }

  /** The keys that it needs, and these tags lack. */
  public List<String> missingFrom(Map<String, String> tags) {
    return PLACEHOLDER
        .matcher(text)
        .results()
        .map(found -> found.group(1))
        .filter(key -> !tags.containsKey(key))
        .distinct()
        .toList();
  }

  /** Empty if a tag is missing, since the rest would reproduce another run. */
  public Optional<String> commandFor(Map<String, String> tags) {
    if (!missingFrom(tags).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        PLACEHOLDER
            .matcher(text)
            .replaceAll(found -> Matcher.quoteReplacement(quoted(tags.get(found.group(1))))));
  }

  /** One word of a shell, on one line. */
  public static String quoted(String value) {
    if (PLAIN_WORD.matcher(value).matches()) {
      return value;
    }
    if (value.chars().noneMatch(Character::isISOControl)) {
      return "'" + value.replace("'", "'\\''") + "'";
    }
    var word = new StringBuilder("$'");
    for (byte next : value.getBytes(UTF_8)) {
      boolean plain = next > 0 && (Character.isLetterOrDigit(next) || next == ' ');
      word.append(plain ? Character.toString(next) : "\\%03o".formatted(next & 0xff));
    }
    return word.append('\'').toString();
  }
}
