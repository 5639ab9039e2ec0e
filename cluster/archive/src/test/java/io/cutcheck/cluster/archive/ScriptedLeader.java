package io.cutcheck.cluster.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A leader that a scenario drives step by step. Its head stands for ZooKeeper's. */
final class ScriptedLeader {
  final List<Long> rows = new ArrayList<>();
  LogArchive archive;
  LogBlock head;

  /** What the terms promise. */
  int copies = 3;

  private Optional<Snapshot> stored = Optional.empty();
  private long nextValue;

  ScriptedLeader(LogArchive archive) {
    this.archive = archive;
  }

  /** Another leader, as if the head had stayed where it is now. Its blocks will differ. */
  ScriptedLeader fork(LogArchive other) {
    var fork = new ScriptedLeader(other);
    fork.rows.addAll(rows);
    fork.head = head;
    fork.nextValue = nextValue + 1_000_000;
    return fork;
  }

  LogBlock propose() {
    byte[] payload = TestBlocks.payload(nextValue++);
    return head == null
        ? archive.found(TestBlocks.CLUSTER, Optional.empty(), 1, payload)
        : archive.next(head, stored, 1, payload, copies);
  }

  void confirm(LogBlock block) throws IOException, InterruptedException {
    archive.confirm(block, copies);
    head = block;
    rows.add(TestRows.valueOf(block));
  }

  ScriptedLeader write(int blocks) throws IOException, InterruptedException {
    for (int i = 0; i < blocks; i++) {
      confirm(propose());
    }
    return this;
  }

  /** Stores one, names it in a block, and trims. */
  ScriptedLeader snapshot() throws IOException, InterruptedException {
    stored =
        Optional.of(
            archive.store(head.id(), 1, Optional.of(head.home()), TestRows.writer(rows), copies));
    write(1);
    archive.trim(head);
    return this;
  }

  /** The block that a rebuild puts into the head. */
  LogBlock restart(LongestChain chain, long jump) throws IOException, InterruptedException {
    rows.clear();
    rows.addAll(TestRows.load(archive, chain));
    stored = Optional.empty();
    BlockId end = chain.last().orElseThrow().id();
    BlockId at = jump == 0 ? end : end.jumpTo(chain.highest() + jump);
    Snapshot base = archive.store(at, 1, Optional.empty(), TestRows.writer(rows));
    return archive.restart(chain, base, 1, TestBlocks.payload(nextValue++));
  }

  ScriptedLeader withCopies(int number) {
    copies = number;
    return this;
  }
}
