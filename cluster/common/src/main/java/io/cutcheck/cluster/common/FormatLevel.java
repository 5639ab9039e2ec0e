package io.cutcheck.cluster.common;

/**
 * The formats of the catalog. Each member announces the newest level that it reads, and reads all
 * before it. Nothing of a level is written until every member has announced it.
 */
public final class FormatLevel {
  /** That of 3.0, with which every cluster is founded. */
  public static final int FIRST = 1;

  /** That of 3.1, which has rows and fields that 3.0 would ignore or drop. */
  public static final int SECOND = 2;

  /** The newest that this program reads. */
  public static final int NEWEST = 2;

  private FormatLevel() {}
}
