package io.cutcheck.cluster.archive;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Where a block says that the archive is. */
public sealed interface BlockHome {
  /** On the disks of these nodes. */
  record Holders(List<String> nodes) implements BlockHome {
    public Holders {
      nodes = List.copyOf(nodes);
    }
  }

  /**
   * In a bucket. The founding starts generation 1, and every rebuild a later one.
   *
   * @param name random, so that two clusters that take the same number find out
   * @param pointers how many snapshot pointers the generation has, with the one for this block
   */
  record Generation(long number, long name, long pointers) implements BlockHome {}

  /** No node, in a bucket. */
  default List<String> holders() {
    return this instanceof Holders(List<String> nodes) ? nodes : List.of();
  }

  static void write(BlockHome home, DataOutput out) throws IOException {
    out.writeBoolean(home instanceof Holders);
    switch (home) {
      case Holders(List<String> nodes) -> {
        out.writeByte(nodes.size());
        for (String node : nodes) {
          out.writeUTF(node);
        }
      }
      case Generation(long number, long name, long pointers) -> {
        out.writeLong(number);
        out.writeLong(name);
        out.writeLong(pointers);
      }
    }
  }

  static BlockHome read(DataInput in) throws IOException {
    if (!in.readBoolean()) {
      return new Generation(in.readLong(), in.readLong(), in.readLong());
    }
    var nodes = new ArrayList<String>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      nodes.add(in.readUTF());
    }
    return new Holders(nodes);
  }
}
