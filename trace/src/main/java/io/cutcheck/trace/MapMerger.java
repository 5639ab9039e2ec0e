package io.cutcheck.trace;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Joins the pieces that the partial traces hold of one map. Its steps are called in order. */
final class MapMerger {
  private record Piece(MapBuilder map, PartOffsets offsets) {}

  private final List<Piece> pieces = new ArrayList<>();

  /** By piece, the run's key for each of the piece's ranks. */
  private final List<int[]> keysOfPieces = new ArrayList<>();

  private final StringTable keyTexts = new StringTable();
  private final BitSet owners = new BitSet();
  private long[] keyCodes;

  /** Pieces are added in process order. */
  void add(MapBuilder map, PartOffsets offsets) {
    map.endParsing();
    map.owners.stream().forEach(process -> owners.set(offsets.firstProcess() + process));
    if (map.type != null) {
      pieces.add(new Piece(map, offsets));
    }
  }

  /** Whether no key ever has a value. The run then counts as not having the map. */
  boolean isEmpty() {
    return pieces.isEmpty();
  }

  void numberKeys() {
    for (Piece piece : pieces) {
      int[] keys = piece.map.keysByRank();
      for (int rank = 0; rank < keys.length; rank++) {
        keys[rank] = keyTexts.intern(piece.map.keys, keys[rank]);
      }
      keysOfPieces.add(keys);
    }
    keyTexts.dropIndex();
  }

  /** Adds the keys' texts to the run's strings. Only this step can't run beside other maps'. */
  void internKeys(StringTable strings) {
    keyCodes = new long[keyTexts.size()];
    for (int key = 0; key < keyCodes.length; key++) {
      keyCodes[key] = strings.intern(keyTexts, key);
    }
  }

  /** The string count leaves out the keys, which no value refers to. */
  MapVariable toVariable(int processCount, Strings strings, int stringCount) {
    int[] first = new int[processCount + 1];
    long least = Long.MAX_VALUE;
    long greatest = Long.MIN_VALUE;
    for (Piece piece : pieces) {
      piece.offsets.copyCounts(piece.map.countByProcess, first);
      least = Math.min(least, piece.map.values.least());
      greatest = Math.max(greatest, piece.map.values.greatest());
    }
    int size = PrefixSums.of(first)[processCount];
    MapBuilder any = pieces.getFirst().map;
    int[] states = new int[size];
    int[] keys = new int[size];
    var values =
        any.type == ValueType.STRING
            ? new PackedLongs(size, 0, stringCount - 1)
            : new PackedLongs(size, least, greatest);
    for (int index = 0; index < pieces.size(); index++) {
      Piece piece = pieces.get(index);
      int start = first[piece.offsets.firstProcess()];
      copyChanges(piece, keysOfPieces.get(index), states, keys, start);
      copyValues(piece, keys, values, start);
    }
    var mapKeys = new MapKeys(keyCodes, strings);
    return new MapVariable(
        any.name, any.type, mapKeys, strings, owners, first, states, keys, values);
  }

  private static void copyChanges(Piece piece, int[] byRank, int[] states, int[] keys, int start) {
    int at = start;
    for (var batch = piece.map.changes.batches(); batch.next(); at += batch.count) {
      batch.copyPositions(states, at, 0);
      for (int i = 0; i < batch.count; i++) {
        int change = (int) batch.values[i];
        keys[at + i] = byRank[change >>> 1] ^ -(change & 1);
      }
    }
  }

  private static void copyValues(Piece piece, int[] keys, PackedLongs values, int start) {
    int at = start;
    for (var batch = piece.map.values.batches(); batch.next(); ) {
      if (piece.map.type == ValueType.STRING) {
        batch.translate(piece.offsets.stringCodes());
      }
      for (int i = 0; i < batch.count; i++) {
        while (keys[at] < 0) {
          at++;
        }
        values.set(at++, batch.values[i]);
      }
    }
  }
}
