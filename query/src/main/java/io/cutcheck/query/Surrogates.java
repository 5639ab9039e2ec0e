package io.cutcheck.query;

/** Deals with the halves of a character such as an emoji. UTF-8 has no bytes for one alone. */
public final class Surrogates {
  private Surrogates() {}

  /** The text, or at most so many of its chars and then dots. No character is split. */
  public static String shorten(String text, int longest) {
    return text.length() <= longest ? text : text.substring(0, boundary(text, longest)) + "...";
  }

  /** The index, or the one before it if it lies inside a character. */
  static int boundary(String text, int index) {
    return index > 0 && isPair(text, index - 1) ? index - 1 : index;
  }

  /** Spells each half that stands alone as JSON's escape for it. */
  public static String escapeLone(String text) {
    var escaped = new StringBuilder();
    int copied = 0;
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at)) && !isPair(text, boundary(text, at))) {
        escaped.append(text, copied, at).append("\\u%04X".formatted((int) text.charAt(at)));
        copied = at + 1;
      }
    }
    return copied == 0 ? text : escaped.append(text, copied, text.length()).toString();
  }

  private static boolean isPair(String text, int first) {
    return first + 1 < text.length()
        && Character.isSurrogatePair(text.charAt(first), text.charAt(first + 1));
  }
}
