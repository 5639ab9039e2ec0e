package io.cutcheck.detect.join.algebra;

import io.cutcheck.query.proof.JoinPlan;
import io.cutcheck.trace.MapVariable;
import java.util.Optional;

/**
 * A name that an aggregate binds, or a process that the query names. Two names are equal only if
 * they are the same object, so an inner name never clashes with the outer one that it hides.
 */
public final class BoundName {
  /** What a name ranges over. */
  public enum Sort {
    /** The state of a process at the cut. */
    CURRENT_STATE,
    /** A state at or below the cut. */
    PAST_STATE,
    SENT_MESSAGE,
    RECEIVED_MESSAGE,
    IN_FLIGHT_MESSAGE,
    /** Any key that a map ever has. */
    KEY
  }

  private final Sort sort;
  private final int[] processes;
  private final int firstState;
  private final MapVariable map;
  private final JoinPlan.Name written;

  private BoundName(
      Sort sort, int[] processes, int firstState, MapVariable map, JoinPlan.Name written) {
    this.sort = sort;
    this.processes = processes;
    this.firstState = firstState;
    this.map = map;
    this.written = written;
  }

  static BoundName currentState(int[] processes, JoinPlan.Name written) {
    return new BoundName(Sort.CURRENT_STATE, processes, 0, null, written);
  }

  static BoundName pastState(int[] processes, int firstState, JoinPlan.Name written) {
    return new BoundName(Sort.PAST_STATE, processes, firstState, null, written);
  }

  static BoundName message(Sort sort, int[] allProcesses, JoinPlan.Name written) {
    return new BoundName(sort, allProcesses, 0, null, written);
  }

  static BoundName key(MapVariable map, JoinPlan.Name written) {
    return new BoundName(Sort.KEY, new int[0], 0, map, written);
  }

  /** A new name for any key of the map. */
  public static BoundName standIn(MapVariable map) {
    return key(map, null);
  }

  /** A new name for any state that this one, or its message's sender or receiver, may have. */
  public BoundName standIn() {
    return pastState(processes, 0, null);
  }

  /** Nothing if no aggregate of the query's text binds it. */
  public Optional<JoinPlan.Name> asWritten() {
    return Optional.ofNullable(written);
  }

  public Sort sort() {
    return sort;
  }

  public boolean isState() {
    return sort == Sort.CURRENT_STATE || sort == Sort.PAST_STATE;
  }

  public boolean isKey() {
    return sort == Sort.KEY;
  }

  public boolean isMessage() {
    return !isState() && !isKey();
  }

  /** The processes that a state or a message may belong to, ascending. Shared: only read it. */
  public int[] processes() {
    return processes;
  }

  /** 1 for {@code events}, which leaves the initial states out, and otherwise 0. */
  public int firstState() {
    return firstState;
  }

  /** The map of a key. */
  public MapVariable map() {
    return map;
  }
}
