package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.List;

/** Joins the pieces that the partial traces hold of one variable or field. */
final class ColumnMerger {
  private record Piece(ColumnBuilder column, PartOffsets offsets) {}

  private final List<Piece> pieces = new ArrayList<>();
  private int size;

  /** Pieces are added in process order. */
  void add(ColumnBuilder column, PartOffsets offsets) {
    pieces.add(new Piece(column, offsets));
    size += column.entries.size();
  }

  Variable toVariable(int processCount, int stringCount) {
    int[] first = new int[processCount + 1];
    int[] states = new int[size];
    PackedLongs values = newValues(stringCount);
    int at = 0;
    for (Piece piece : pieces) {
      piece.offsets.copyCounts(piece.column.countByProcess, first);
      for (var batch = piece.column.entries.batches(); batch.next(); at += batch.count) {
        batch.copyPositions(states, at, 0);
        copyValues(piece, batch, values, at);
      }
    }
    return new Variable(any().name, any().type, PrefixSums.of(first), states, values);
  }

  Field toField(int messageCount, int stringCount) {
    var messages = new RankedSet(size, messageCount);
    PackedLongs values = newValues(stringCount);
    int at = 0;
    for (Piece piece : pieces) {
      for (var batch = piece.column.entries.batches(); batch.next(); at += batch.count) {
        messages.add(batch, piece.offsets.firstMessage());
        copyValues(piece, batch, values, at);
      }
    }
    return new Field(any().name, any().type, messages, values);
  }

  private ColumnBuilder any() {
    return pieces.getFirst().column;
  }

  private PackedLongs newValues(int stringCount) {
    if (any().type == ValueType.STRING) {
      return new PackedLongs(size, 0, stringCount - 1);
    }
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (Piece piece : pieces) {
      least = Math.min(least, piece.column.entries.least());
      greatest = Math.max(greatest, piece.column.entries.greatest());
    }
    return new PackedLongs(size, least, greatest);
  }

  private static void copyValues(Piece piece, EntryBuffer.Batches batch, PackedLongs into, int at) {
    if (piece.column.type == ValueType.STRING) {
      batch.translate(piece.offsets.stringCodes());
    }
    into.setAll(at, batch.values, batch.count);
  }
}
