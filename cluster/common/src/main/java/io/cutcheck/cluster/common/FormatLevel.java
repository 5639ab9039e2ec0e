package io.cutcheck.cluster.common;

/**
 * The formats of the catalog. Each member announces the newest level that it reads, and reads all
 * before it. Nothing of a level is written until every member has announced it.
 */
public final class FormatLevel {
  /** That of 3.0, with which every cluster is founded. */
  public static final int FIRST = 1;

  /** The newest that this program reads. */
  public static final int NEWEST = 1;

  private FormatLevel() {}
}
