package io.cutcheck.query;

import java.util.regex.Pattern;

/** A stretch of a query's text, as character offsets from 0, the end excluded. */
@JsonForm.Tuple
public record Span(int start, int end) {
  private static final int CONTEXT_CHARS = 100;
  private static final int LONGEST_EXCERPT = 80;
  private static final Pattern SPACES = Pattern.compile("\\s\\s+|[\\s&&[^ ]]");

  /** From this span's start to the other's end. */
  public Span through(Span other) {
    return new Span(start, other.end);
  }

  /** The text that this span covers. */
  public String in(String text) {
    return text.substring(start, end);
  }

  /** The text that this span covers, on one line and short enough to quote in a message. */
  public String excerpt(String text) {
    String line = SPACES.matcher(in(text)).replaceAll(" ");
    return Surrogates.shorten(line, LONGEST_EXCERPT);
  }

  /** Two indented lines: the line of the text on which this span starts, and carets under it. */
  public String underline(String text) {
    int lineStart = text.lastIndexOf('\n', start - 1) + 1;
    int newline = text.indexOf('\n', start);
    int from = Surrogates.boundary(text, Math.max(lineStart, start - CONTEXT_CHARS));
    int to = Math.min(newline < 0 ? text.length() : newline, start + CONTEXT_CHARS);
    String line = text.substring(from, Surrogates.boundary(text, to)).replaceAll("\\p{Cntrl}", " ");
    String carets = "^".repeat(Math.max(1, Math.min(end, to) - start));
    return "  " + line + "\n  " + " ".repeat(start - from) + carets;
  }
}
