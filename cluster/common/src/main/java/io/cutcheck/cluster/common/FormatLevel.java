package io.cutcheck.cluster.common;

/**
 * The formats of the catalog. Each member announces the newest level that it reads. A later version
 * can roll by writing nothing of its level until every member has announced it.
 */
public final class FormatLevel {
  /** That of 3.0. The next is that of 3.1. */
  public static final int FIRST = 1;

  /** That of 4.0. Rows of a lower level are converted before they are served. */
  public static final int OLDEST_SERVED = 3;

  /** The newest that this program reads: that of 4.1. */
  public static final int NEWEST = 4;

  private FormatLevel() {}
}
