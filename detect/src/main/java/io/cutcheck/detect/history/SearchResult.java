package io.cutcheck.detect.history;

/** How far a search for a linearization has got. */
public enum SearchResult {
  PASSES,
  FAILS,
  /** More steps may decide it. */
  STALLED
}
