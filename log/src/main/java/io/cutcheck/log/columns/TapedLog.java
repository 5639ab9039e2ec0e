package io.cutcheck.log.columns;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a column log that loses no ended event when its process is killed. Each event is encoded
 * twice: at once, as a block of its own on the {@link Tape}, and with the others when that is full.
 */
public final class TapedLog implements Closeable {
  private final Path path;

  /** Not a channel, which would close if a thread that logs were interrupted. */
  private final RandomAccessFile file;

  private final Tape tape;
  private final BlockEncoder encoder = new BlockEncoder();
  private final BlockChain atStart;
  private BlockChain inFile;

  /** Goes on from the file's. Null while the tape has no block. */
  private BlockChain onTape;

  /** Starts a log in an empty file. Its initial state must come next. */
  public static TapedLog start(Path emptyFile) throws IOException {
    return new TapedLog(emptyFile, new BlockChain(BlockChain.header(0)), 0);
  }

  /** Goes on with a log, after showing the listener what it holds and taking away its end. */
  public static TapedLog resume(Path log, ColumnReplay.Listener listener) throws IOException {
    ColumnFile.seal(log);
    BlockChain chain = ColumnFile.reopen(log, listener);
    return new TapedLog(log, chain, chain.bytes);
  }

  private TapedLog(Path path, BlockChain chain, long bytes) throws IOException {
    this.path = path;
    atStart = chain;
    inFile = new BlockChain(chain);
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      tape = Tape.create(path, bytes);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  /** How many events it had when it was resumed. */
  public long earlierEvents() {
    return atStart.events;
  }

  /** Takes the description of each event. It is always the same object. */
  public EventColumns event() {
    return encoder.event;
  }

  /** Makes the variables and maps that were described the initial state. */
  public void endInit() throws IOException {
    file.write(BlockChain.header(0));
    append(BlockPart.INIT, 0);
    emptyTheTape();
    requireOwn();
  }

  /** Makes what was described the next event. */
  public void endEvent() throws IOException {
    requireOwn();
    BlockChain committed = inFile;
    if (onTape == null) {
      inFile = new BlockChain(committed);
      append(BlockPart.NONE, BlockChain.OPEN);
      onTape = new BlockChain(inFile);
    }
    long at = onTape.bytes - inFile.bytes;
    ByteSink block = encoder.encode(BlockPart.LAST, 0, onTape);
    if (Tape.holds(at + block.length)) {
      tape.put((int) at, block);
      tape.commit(inFile.bytes, (int) at + block.length);
      encoder.block.nextEvent();
    } else if (encoder.block.isOverfull()) {
      append(BlockPart.ALL_BUT_LAST, 0);
      tape.commit(inFile.bytes, 0);
      append(BlockPart.LAST, 0);
      emptyTheTape();
    } else {
      // Overwrites an open block of just now, since a kill may leave only one uncommitted.
      inFile = committed;
      append(BlockPart.ALL, 0);
      emptyTheTape();
    }
    requireOwn();
  }

  /** Takes back every event since it was resumed. */
  public void rewind() throws IOException {
    requireOwn();
    inFile = new BlockChain(atStart);
    emptyTheTape();
    file.setLength(inFile.bytes);
  }

  /** Moves the tape's events to the file, which is then whole without it. Only between events. */
  public void flush() throws IOException {
    if (onTape != null && !tape.isTaken()) {
      append(BlockPart.ALL_BUT_LAST, 0);
      emptyTheTape();
    }
  }

  /** Ends the log, unless somebody has sealed or resumed it. */
  public void end() throws IOException {
    flush();
    if (!tape.isTaken()) {
      append(BlockPart.NONE, BlockChain.END);
      Files.deleteIfExists(Tape.beside(path));
    }
  }

  /** Lets go of the files, as a kill would. */
  @Override
  public void close() throws IOException {
    try (file) {
      tape.close();
    }
  }

  private void append(BlockPart part, int flags) throws IOException {
    file.seek(inFile.bytes);
    ByteSink block = encoder.encode(part, flags, inFile);
    file.write(block.bytes, 0, block.length);
  }

  private void emptyTheTape() {
    tape.commit(inFile.bytes, 0);
    onTape = null;
    encoder.block.clear();
  }

  private void requireOwn() {
    if (tape.isTaken()) {
      throw new IllegalStateException(path + " was sealed or resumed while it was being written");
    }
  }
}
