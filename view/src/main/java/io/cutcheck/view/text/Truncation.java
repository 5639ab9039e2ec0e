package io.cutcheck.view.text;

import io.cutcheck.query.Surrogates;

/** Cuts long text short, without splitting a character. */
public final class Truncation {
  private Truncation() {}

  public static String truncate(String text, int longest) {
    return Surrogates.shorten(text, longest);
  }
}
