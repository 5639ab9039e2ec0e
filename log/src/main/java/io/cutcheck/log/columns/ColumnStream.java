package io.cutcheck.log.columns;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes a column log to a stream, with one write for each block. The same calls give the same
 * bytes. Events wait in memory until their block is full, so a kill loses them.
 */
public final class ColumnStream {
  private final OutputStream out;
  private final BlockEncoder encoder;
  private final BlockChain chain;

  /**
   * Writes the header.
   *
   * @param source 0, or for a log that is converted on its way to a cluster, 1, 2 or 3 if its name
   *     ended in {@code .jsonl}, {@code .jsonl.zst} or {@code .jsonl.gz}
   */
  public ColumnStream(OutputStream out, int source) throws IOException {
    this(out, source, new BlockEncoder());
  }

  private ColumnStream(OutputStream out, int source, BlockEncoder encoder) throws IOException {
    this.encoder = encoder;
    this.out = out;
    byte[] header = BlockChain.header(source);
    chain = new BlockChain(header);
    out.write(header);
  }

  /** Starts another log with this one's buffers, which saves growing them. This one is over. */
  public ColumnStream next(OutputStream nextOut, int source) throws IOException {
    encoder.block.clear();
    return new ColumnStream(nextOut, source, encoder);
  }

  /** Takes the description of each event. It is always the same object. */
  public EventColumns event() {
    return encoder.event;
  }

  /** Makes the variables and maps that were described the initial state. Only before all else. */
  public void endInit() throws IOException {
    write(BlockPart.INIT, 0);
    encoder.block.clear();
  }

  /** Makes what was described the next event. */
  public void endEvent() throws IOException {
    if (encoder.block.isOverfull()) {
      write(BlockPart.ALL_BUT_LAST, 0);
      write(BlockPart.LAST, 0);
      encoder.block.clear();
    } else if (encoder.block.isFull()) {
      write(BlockPart.ALL, 0);
      encoder.block.clear();
    } else {
      encoder.block.nextEvent();
    }
  }

  /** Ends the block, between events. */
  public void flush() throws IOException {
    finish(false);
  }

  /** Writes the last block, with or without the log's {@code end}. The stream stays open. */
  public void finish(boolean end) throws IOException {
    write(BlockPart.ALL_BUT_LAST, end ? BlockChain.END : 0);
    encoder.block.clear();
  }

  private void write(BlockPart part, int flags) throws IOException {
    ByteSink block = encoder.encode(part, flags, chain);
    out.write(block.bytes, 0, block.length);
  }
}
