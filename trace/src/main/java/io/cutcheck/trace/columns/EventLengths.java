package io.cutcheck.trace.columns;

import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.partial.BlockColumn.Kind;
import java.util.Arrays;

/**
 * The limit on a line, for column logs: it holds for the strings and texts that one event uses,
 * each time that it does. Few blocks come near enough to need this count.
 */
final class EventLengths {
  private final BlockDecoder decoder;
  private final long[] lengths;
  private int[] senders;

  private EventLengths(BlockDecoder decoder) {
    this.decoder = decoder;
    this.lengths = new long[decoder.block.events + 1];
  }

  /** The first event that is too long in the block that was just read, or -1. */
  static int firstTooLong(BlockDecoder decoder) {
    if (!decoder.mayHaveALongLine()) {
      return -1;
    }
    var events = new EventLengths(decoder);
    decoder.rereadColumns(new BlockColumn(), events::add);
    for (int event = 0; event < events.lengths.length; event++) {
      if (events.lengths[event] > decoder.block.limits.lineBytes()) {
        return event;
      }
    }
    return -1;
  }

  private BlockColumn add(BlockColumn column) {
    if (column.kind == Kind.SEND) {
      senders = Arrays.copyOf(column.owners, column.size);
    }
    for (int i = 0, values = 0; i < column.size; i++) {
      int owner = column.owners[i];
      long length = ownLength(column, i);
      if (column.kind.hasName() && (i == 0 || column.owners[i - 1] != owner)) {
        length += decoder.string(column.name).length;
      }
      boolean hasString =
          column.type == ValueType.STRING || column.kind == Kind.LABEL || column.kind == Kind.SEND;
      if (hasString && (column.kind != Kind.MAP || BlockColumn.isPut(column.codes[i]))) {
        length += decoder.string(column.values[values++]).length;
      }
      lengths[column.kind == Kind.FIELD ? senders[owner - 1] : owner] += length;
    }
    return column;
  }

  /** That of the entry's text, id or key. */
  private int ownLength(BlockColumn column, int i) {

    return switch (column.kind) {
      case ANY_TS, META -> decoder.text(column, i).length;
      case SEND, RECV, RECV_AGAIN ->
          column.codes[i] == BlockColumn.WHOLE
              ? decoder.text(column, column.numbers[i]).length
              : decoder.string(column.codes[i]).length;
      case MAP ->
          (column.codes[i] & BlockColumn.TEXT_KEY) == 0
              ? 0
              : decoder.string(column.numbers[i]).length;
      default -> 0;
    };
  }
}
