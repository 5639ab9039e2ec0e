package io.cutcheck.view;

/** Keeps text that came from logs or suites within bounds. */
final class Words {
  private Words() {}

  static String shortened(String text, int longest) {
    if (text.length() <= longest) {
      return text;
    }
    int end = Character.isLowSurrogate(text.charAt(longest)) ? longest - 1 : longest;
    return text.substring(0, end) + "...";
  }
}
