package io.cutcheck.view.text;

/** Cuts long text short, without splitting a character. */
public final class Truncation {
  private Truncation() {}

  public static String truncate(String text, int longest) {
    if (text.length() <= longest) {
      return text;
    }
    int end = Character.isLowSurrogate(text.charAt(longest)) ? longest - 1 : longest;
    return text.substring(0, end) + "...";
  }
}
