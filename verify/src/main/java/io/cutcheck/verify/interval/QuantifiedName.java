package io.cutcheck.verify.interval;

import io.cutcheck.query.Expr.MessageStage;
import io.cutcheck.verify.run.MapChanges;

/** A name that an aggregate binds: what it may stand for, and what it stands for just now. */
public final class QuantifiedName {
  public enum NameKind {
    /** A process's state at the cut. */
    CURRENT_STATE,
    /** A state that does not move with the cut, from {@code events} or {@code history}. */
    FIXED_STATE,
    MESSAGE,
    KEY
  }

  public final NameKind kind;

  /** For a state: the processes that it may belong to. */
  public int[] processes;

  /** For a fixed state: 1 for {@code events}, and 0 for {@code history}. */
  public int firstState;

  /** For a message: when a cut has it. */
  public MessageStage stage;

  /** For a key: its map, or null if that never has a key. */
  public MapChanges map;

  /** The process, the message, or the key's number in its map. */
  public int member;

  /** The range of states that the name has been bound to, both ends included. */
  public int from;

  public int to;

  /** If not null, the name stands for any of these rows, and the fields above mean nothing. */
  public RowSlice slice;

  /** Whether reads use the range above, and not the process's range in the box. */
  boolean detached;

  final int dimension;

  QuantifiedName(NameKind kind, int dimension) {
    this.kind = kind;
    this.dimension = dimension;
    this.detached = kind == NameKind.FIXED_STATE;
  }

  public boolean isState() {
    return kind == NameKind.CURRENT_STATE || kind == NameKind.FIXED_STATE;
  }

  public void bind(int newMember, int newFrom, int newTo) {
    member = newMember;
    from = newFrom;
    to = newTo;
  }

  /**
   * Runs work that binds this name to rows of its own choosing, whatever the box is, and then gives
   * the name back its meaning.
   */
  public void borrow(Runnable work) {
    int oldMember = member;
    int oldFrom = from;
    int oldTo = to;
    RowSlice oldSlice = slice;
    boolean wasDetached = detached;
    slice = null;
    detached = true;
    work.run();
    bind(oldMember, oldFrom, oldTo);
    slice = oldSlice;
    detached = wasDetached;
  }
}
