package io.cutcheck.cluster.keeper;

/** Each takes away one thing that the log's safety rests on. The histories must notice. */
enum PlantedBug {
  /** A read passes no write in the leader's session. */
  BARRIER_WRITES_NOTHING,
  /** A deposed leader may still replace the head. */
  HEAD_IS_SET_BLINDLY,
  /** A block is answered before the archive has it. */
  ARCHIVE_LAGS,
  /**
   * A new leader does not ask the archive what follows the head, and the archive refuses nothing.
   */
  NOBODY_IS_ASKED,
  /** Rows and their position are not written together. */
  TORN_ROWS
}
