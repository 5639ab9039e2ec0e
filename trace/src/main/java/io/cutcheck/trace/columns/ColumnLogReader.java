package io.cutcheck.trace.columns;

import io.cutcheck.trace.BadLogException;
import io.cutcheck.trace.SourceLine;
import io.cutcheck.trace.ValueType;
import io.cutcheck.trace.files.LineBuffer;
import io.cutcheck.trace.files.LogInput;
import io.cutcheck.trace.files.LogOutcome;
import io.cutcheck.trace.files.RunFiles;
import io.cutcheck.trace.partial.BlockColumn;
import io.cutcheck.trace.partial.BlockColumn.Kind;
import io.cutcheck.trace.partial.ColumnBuilder;
import io.cutcheck.trace.partial.MapBuilder;
import io.cutcheck.trace.partial.PartialTrace;
import io.cutcheck.trace.partial.TypeConflicts;
import io.cutcheck.trace.text.JsonString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads column logs into a partial trace, a whole column at a time.
 *
 * <p>A JSON log is read up to its first problem. Columns meet problems in another order, and tell
 * their lines last. So a block's earliest fault, and the types that it gives to new names, wait for
 * its end.
 */
public final class ColumnLogReader {
  /** What a name is from this event on. */
  private record Declaration(int event, Consumer<SourceLine> apply) {}

  private final PartialTrace partial;
  private final BlockInput block;
  private final BlockDecoder decoder;
  private final BlockStrings strings;
  private final BlockColumn scratch = new BlockColumn();
  private final BlockLines lines = new BlockLines();
  private final List<Declaration> declarations = new ArrayList<>();

  // Added to an owner, these give its position in the partial trace.
  private int eventOffset;
  private int stateOffset;
  private int messageOffset;

  /** By message of the block, its event; kept only if a field's type may be at stake. */
  private int[] senders = {};

  private BadLogException fault;
  private int faultyEvent;

  /** The line of the problem that is being thrown, or 0 if it is one of the file. */
  private long faultyLine;

  public ColumnLogReader(PartialTrace partial, BlockInput block) {
    this.partial = partial;
    this.block = block;
    this.decoder = new BlockDecoder(block);
    this.strings = new BlockStrings(decoder, partial);
  }

  public LogOutcome read(RunFiles.Log log, LogInput input) {
    String file = log.file();
    faultyLine = 0;
    partial.startProcess(file);
    try {
      file = block.start(log, input);
      partial.nameFile(file);
      while (decoder.nextBlock()) {
        readBlock(file);
      }
      partial.endProcess();
    } catch (BadLogException problem) {
      return new LogOutcome(file, problem.at(file, faultyLine), 0, false);
    }
    boolean hasEnd = (block.flags & BlockInput.END) != 0;
    if (hasEnd) {
      partial.skipLines(1);
    }
    return new LogOutcome(file, null, partial.number() - 1, hasEnd);
  }

  private void readBlock(String file) {
    if ((block.flags & BlockInput.INIT) != 0) {
      partial.endInit();
    }
    int before = partial.number() - 1;
    lines.startBlock(partial.line().line() - 1);
    strings.startBlock();
    declarations.clear();
    eventOffset = partial.event() - 1;
    stateOffset = partial.state(before);
    messageOffset = partial.routes.size() - 1;
    fault = null;
    if (block.eventsBefore != before) {
      fault(1, block.sequenceGap(before));
    }
    decoder.readColumns(scratch, this::add);
    int tooLong = EventLengths.firstTooLong(decoder);
    if (tooLong >= 0) {
      fault(tooLong, LineBuffer.tooLong(block.limits));
    }
    for (Declaration declaration : declarations) {
      if (fault == null || declaration.event <= faultyEvent) {
        declaration.apply.accept(new SourceLine(file, lines.lineOf(declaration.event)));
      }
    }
    if (fault != null) {
      faultyLine = lines.lineOf(faultyEvent);
      throw fault;
    }
    endEvents(before);
  }

  private void endEvents(int before) {
    try {
      for (int event : lines.eventsAfterBlanks()) {
        partial.endEvents(before + event - partial.number());
        partial.skipLines(lines.lineOf(event) - partial.line().line());
      }
      partial.endEvents(before + block.events + 1 - partial.number());
    } catch (BadLogException tooMany) {
      faultyLine = partial.line().line();
      throw tooMany;
    }
  }

  private void fault(int event, BadLogException found) {
    if (found != null && (fault == null || event < faultyEvent)) {
      fault = found;
      faultyEvent = event;
    }
  }

  private BlockColumn add(BlockColumn column) {
    switch (column.kind) {
      case TS -> partial.timestamps.addAll(column, eventOffset);
      case ANY_TS -> {
        for (int i = 0; i < column.size; i++) {
          partial.timestamps.add(eventOffset + column.owners[i], decoder.number(column, i));
        }
      }
      case LABEL -> {
        strings.toCodes(column.values, column.size);
        partial.labels.addAll(column.owners, eventOffset, column.values, column.size);
      }
      case SEND -> sends(column);
      case RECV -> deliveries(column, partial.receipts);
      case RECV_AGAIN -> deliveries(column, partial.redeliveries);
      case FIELD, VARIABLE -> values(column);
      case MAP -> map(column);
      case BLANK_LINES -> lines.add(column);
      default -> {
        // A trace does not keep meta.
      }
    }
    return column;
  }

  private void sends(BlockColumn column) {
    int stray = strings.toProcesses(column.values, column.size);
    if (stray >= 0) {
      JsonString name = decoder.string(column.values[stray]);
      fault(column.owners[stray], BadLogException.unknownProcess(name));
    }
    partial.routes.addAll(column.owners, eventOffset, column.values, column.size);
    strings.addIds(column, partial.sentIds);
    if (senders.length < column.size) {
      senders = new int[column.owners.length];
    }
    System.arraycopy(column.owners, 0, senders, 0, column.size);
  }

  private void deliveries(BlockColumn column, PartialTrace.Deliveries deliveries) {
    strings.addIds(column, deliveries.ids());
    Arrays.fill(column.values, 0, column.size, 0);
    deliveries.events().addAll(column.owners, eventOffset, column.values, column.size);
  }

  private void values(BlockColumn column) {
    boolean isField = column.kind == Kind.FIELD;
    JsonString name = decoder.string(column.name);
    ColumnBuilder builder = partial.column(isField ? partial.fields : partial.variables, name);
    MapBuilder map = isField ? null : partial.maps.find(name);
    int event = isField ? senders[column.owners[0] - 1] : column.owners[0];
    fault(event, TypeConflicts.ofValue(builder, isField, column.type, map));
    declare(builder, column.type, event);
    if (column.type == ValueType.STRING) {
      strings.toCodes(column.values, column.size);
    }
    partial.assignAll(builder, column, isField ? messageOffset : stateOffset, isField);
  }

  private void declare(ColumnBuilder builder, ValueType type, int event) {
    if (builder.type == null) {
      declarations.add(new Declaration(event, line -> builder.declare(type, line)));
    }
  }

  private void map(BlockColumn column) {
    JsonString name = decoder.string(column.name);
    MapBuilder map = partial.map(name);
    map.noteOwner();
    int patch = firstEventWith(column, ~(1 << BlockColumn.CLEAR));
    if (patch >= 0) {
      fault(patch, TypeConflicts.ofPatch(partial.variables.find(name)));
    }
    if (patch >= 0 && map.firstObject == null) {
      declarations.add(new Declaration(patch, line -> map.firstObject = line));
    }
    // Where null first stands matters only for a name that is nowhere an object.
    if (patch < 0 && map.firstNull == null) {
      declarations.add(new Declaration(column.owners[0], line -> map.firstNull = line));
    }
    if (column.puts > 0) {
      int put = firstEventWith(column, 1 | 1 << BlockColumn.TEXT_KEY);
      fault(put, TypeConflicts.ofPut(map, column.type));
      declare(map.values, column.type, put);
    }
    if (column.type == ValueType.STRING) {
      strings.toCodes(column.values, column.puts);
    }
    write(column, map);
  }

  /** The first event with one of these operations, of which the set has a bit for each; or -1. */
  private static int firstEventWith(BlockColumn map, int operations) {
    for (int i = 0; i < map.size; i++) {
      if ((operations >> map.codes[i] & 1) != 0) {
        return map.owners[i];
      }
    }
    return -1;
  }

  private void write(BlockColumn column, MapBuilder map) {
    int[] owners = column.owners;
    int lastOwner = -1;
    for (int i = 0, puts = 0; i < column.size; i++) {
      int operation = (int) column.codes[i];
      int state = stateOffset + owners[i];
      if (operation >= BlockColumn.CLEAR) {
        if (operation == BlockColumn.CLEAR) {
          map.clear(state);
        }
        continue;
      }
      long spelled = column.numbers[i];
      int key = operation < BlockColumn.TEXT_KEY ? partial.keyOf(spelled) : strings.keyOf(spelled);
      LaneCursor.require(
          partial.keys.addToPatch(key, owners[i] != lastOwner), "an event has a key twice");
      lastOwner = owners[i];
      // Without a branch, since puts and removals alternate unpredictably.
      int removal = -(operation & BlockColumn.REMOVAL);
      map.put(state, key ^ removal, column.values[puts] & ~removal);
      puts += 1 + removal;
    }
  }
}
