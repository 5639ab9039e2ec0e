package io.cutcheck.log.columns;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Writes a column log that loses no ended event when its process is killed. Each event is encoded
 * twice: at once, as a block of its own on the {@link Tape}, and with the others when that is full.
 * The file changes only under its lock, and only while there is a tape that tells where it may be
 * torn.
 */
public final class TapedLog implements Closeable {
  private interface Change {
    void make(RandomAccessFile file) throws IOException;
  }

  private final Path path;
  private final BlockEncoder encoder = new BlockEncoder();
  private final BlockChain atStart;
  private BlockChain inFile;

  /** Null while the file is whole. */
  private Tape tape;

  private BlockChain onTape;

  /**
   * Starts a log in a file that has just been made. Any tape is that of a log which was deleted.
   */
  public static TapedLog start(Path log, ColumnReplay.Listener listener) throws IOException {
    return LogLock.changing(
        log,
        file -> {
          if (file.length() > 0) {
            return new TapedLog(log, ColumnFile.reopen(log, file, listener));
          }
          TakenTape.take(log);
          Files.deleteIfExists(Tape.beside(log));
          return new TapedLog(log, new BlockChain(BlockChain.header(0)));
        });
  }

  /** Goes on with a log, after showing the listener what it holds and taking away its end. */
  public static TapedLog resume(Path log, ColumnReplay.Listener listener) throws IOException {
    return new TapedLog(log, LogLock.changing(log, file -> ColumnFile.reopen(log, file, listener)));
  }

  private TapedLog(Path path, BlockChain chain) {
    this.path = path;
    atStart = chain;
    inFile = new BlockChain(chain);
  }

  /** How many events it had when it was resumed, or -1 if its initial state must come next. */
  public long earlierEvents() {
    return sizeAt(atStart) == 0 ? -1 : atStart.events;
  }

  /** Takes the description of each event. It is always the same object. */
  public EventColumns event() {
    return encoder.event;
  }

  /** Makes the variables and maps that were described the initial state. */
  public void endInit() throws IOException {
    requireOwn(ifOwn(file -> appendAlone(file, BlockPart.INIT, 0)));
  }

  /** Makes what was described the next event. */
  public void endEvent() throws IOException {
    if (tape == null) {
      requireOwn(ifOwn(this::startTape));
    }
    ByteSink block = encoder.encode(BlockPart.LAST, 0, onTape);
    if (tape.hasRoomFor(block)) {
      tape.add(block);
      tape.write();
      encoder.block.nextEvent();
      requireOwn(tape.isOwn());
    } else {
      requireOwn(ifOwn(file -> appendAlone(file, BlockPart.LAST, 0)));
    }
  }

  /** Takes back every event since it was resumed. A kill meanwhile may leave the log damaged. */
  public void rewind() throws IOException {
    requireOwn(
        ifOwn(
            file -> {
              inFile = new BlockChain(atStart);
              file.setLength(inFile.bytes);
              removeTape();
              encoder.block.clear();
            }));
  }

  /** Moves the tape's events to the file, which is then whole without it. Only between events. */
  public void flush() throws IOException {
    if (tape != null && ifOwn(this::emptyTheTape)) {
      encoder.block.clear();
    }
  }

  /** Whether its files were deleted or put back. One who takes the log over adds to the tape. */
  public boolean isLost() throws IOException {
    long size = path.toFile().length();
    if (tape == null) {
      return size < inFile.bytes;
    }
    boolean isChanged = size != inFile.bytes || !Files.exists(Tape.beside(path));
    long growth = tape.growth();
    return growth < 0 || growth == 0 && isChanged;
  }

  /** Gets the run rejected though its folder is out of reach. */
  public void spoil() throws IOException {
    if (tape != null) {
      tape.spoil();
    }
  }

  /** Ends the log, unless somebody has taken it over. */
  public void end() throws IOException {
    ifOwn(file -> appendAlone(file, BlockPart.NONE, BlockChain.END));
  }

  /** Lets go of the tape, as a kill would. */
  @Override
  public void close() throws IOException {
    if (tape != null) {
      tape.close();
    }
  }

  /** Makes the change under the lock, if the log is as this writer has left it. */
  private boolean ifOwn(Change change) throws IOException {
    return LogLock.changing(
        path,
        file -> {
          boolean hasTape = Files.exists(Tape.beside(path));
          boolean isOwn =
              file.length() == sizeAt(inFile)
                  && (tape == null ? !hasTape : hasTape && tape.isOwn());
          if (isOwn) {
            change.make(file);
          }
          return isOwn;
        });
  }

  private void startTape(RandomAccessFile file) throws IOException {
    tape = new Tape(path, inFile.bytes);
    onTape = new BlockChain(inFile);
    tape.add(encoder.encode(BlockPart.NONE, BlockChain.OPEN, onTape));
    tape.add(encoder.encode(BlockPart.NONE, 0, onTape));
    tape.write();
    append(file, BlockPart.NONE, BlockChain.OPEN);
  }

  /** Moves the tape's events to the file, and adds a block after them. */
  private void appendAlone(RandomAccessFile file, BlockPart part, int flags) throws IOException {
    emptyTheTape(file);
    tape = new Tape(path, sizeAt(inFile));
    tape.write();
    append(file, part, flags);
    removeTape();
    encoder.block.clear();
    if (flags != BlockChain.END) {
      startTape(file);
    }
  }

  private void emptyTheTape(RandomAccessFile file) throws IOException {
    if (tape != null) {
      append(file, BlockPart.ALL_BUT_LAST, 0);
      removeTape();
    }
  }

  private void removeTape() throws IOException {
    close();
    tape = null;
    Files.deleteIfExists(Tape.beside(path));
  }

  private void append(RandomAccessFile file, BlockPart part, int flags) throws IOException {
    file.seek(sizeAt(inFile));
    if (sizeAt(inFile) == 0) {
      file.write(BlockChain.header(0));
    }
    ByteSink block = encoder.encode(part, flags, inFile);
    file.write(block.bytes, 0, block.length);
  }

  /** The header is written with the first block. */
  private static long sizeAt(BlockChain chain) {
    return chain.bytes == BlockChain.HEADER ? 0 : chain.bytes;
  }

  private void requireOwn(boolean isOwn) {
    if (!isOwn) {
      throw new IllegalStateException(path + " was sealed or resumed while it was being written");
    }
  }
}
