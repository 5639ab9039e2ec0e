package io.cutcheck.verify.rules;

import io.cutcheck.verify.run.Run;
import java.util.stream.IntStream;

/** A run's message links, each from a receive to its send, indexed when they are first needed. */
public final class HappenedBefore {
  private final Run run;
  private final ImplicationIndex[] links = new ImplicationIndex[2];

  public HappenedBefore(Run run) {
    this.run = run;
  }

  Run run() {
    return run;
  }

  synchronized ImplicationIndex links(boolean mirrored) {
    int side = mirrored ? 1 : 0;
    if (links[side] == null) {
      int[] received =
          IntStream.range(0, run.messages()).filter(m -> run.receive(m) != Run.LOST).toArray();
      links[side] =
          new ImplicationIndex(
              run,
              mirrored,
              received.length,
              i -> run.receive(received[i]),
              i -> run.send(received[i]));
    }
    return links[side];
  }
}
