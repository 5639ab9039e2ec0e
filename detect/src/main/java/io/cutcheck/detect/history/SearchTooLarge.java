package io.cutcheck.detect.history;

/** A search would need more memory than one question may have, whatever its budget. */
public final class SearchTooLarge extends RuntimeException {
  SearchTooLarge() {
    super("a key has too many orders to keep", null, false, false);
  }
}
