package io.cutcheck.log.columns;

/** Makes whole blocks of the events that it is given. */
final class BlockEncoder {
  final OpenBlock block = new OpenBlock();
  final EventColumns event = new EventColumns(block);

  private final BlockBodies bodies = new BlockBodies(block);
  private final ByteSink out = new ByteSink();

  /** Returns the next block of a chain, in a buffer that is used again. */
  ByteSink encode(BlockPart part, int flags, BlockChain chain) {
    int events = eventsIn(part);
    out.length = BlockChain.FRAME;
    out.varint(part == BlockPart.INIT ? flags | BlockChain.INIT : flags);
    out.varint(chain.events);
    out.varint(events);
    bodies.write(part, out);
    BlockChain.U32.set(out.bytes, 0, out.length - BlockChain.FRAME);
    BlockChain.U32.set(out.bytes, Integer.BYTES, chain.add(out.bytes, out.length, events));
    return out;
  }

  private int eventsIn(BlockPart part) {
    if (part == BlockPart.ALL) {
      return block.last;
    }
    if (part == BlockPart.ALL_BUT_LAST) {
      return block.last - 1;
    }
    return part == BlockPart.LAST ? 1 : 0;
  }
}
