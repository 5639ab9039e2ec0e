package io.cutcheck.log.columns;

/** Which events of an {@link OpenBlock} are written as a block. */
enum BlockPart {
  ALL,
  ALL_BUT_LAST,
  LAST,
  /** Its only event, which stands for the initial state. */
  INIT,
  NONE
}
