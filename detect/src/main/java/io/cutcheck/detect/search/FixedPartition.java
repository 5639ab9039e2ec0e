package io.cutcheck.detect.search;

import io.cutcheck.detect.formula.Formula;
import io.cutcheck.detect.order.Order;
import io.cutcheck.detect.search.boxes.Seeker;
import io.cutcheck.detect.search.ledger.Outcome;
import io.cutcheck.detect.search.ledger.Path;
import io.cutcheck.detect.search.ledger.Unit;
import io.cutcheck.detect.search.program.Program;
import io.cutcheck.detect.search.program.Tracks;
import io.cutcheck.detect.search.space.Box;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/** The rival of the ledger: divides the space once, and searches each box to its end. */
public final class FixedPartition {
  private FixedPartition() {}

  /** The outcomes of so many boxes, found by halving breadth first. */
  public static List<Outcome> search(Order order, Formula formula, int boxes, Workers workers) {
    Program program = Program.compile(order, formula).projected();
    Tracks tracks = new Tracks(program);
    Seeker seeker = new Seeker(program, tracks);
    Queue<int[]> paths = new ArrayDeque<>(List.of(new int[0]));
    while (!paths.isEmpty() && paths.size() < boxes) {
      int[] path = paths.remove();
      Box box = new Box(program.space());
      Arrays.stream(path).forEach(split -> box.narrow(Path.moveOf(split), Path.isWith(split)));
      int move = seeker.examine(box);
      for (int side = 0; side < 2 && move >= 0; side++) {
        int[] half = Arrays.copyOf(path, path.length + 1);
        half[path.length] = Path.split(move, side == 1);
        paths.add(half);
      }
    }
    var task = new BoxSearch(program.space(), () -> new Seeker(program, tracks), () -> 0);
    try (Crew crew = workers.hire(task)) {
      List<Supplier<byte[]>> running =
          paths.stream()
              .map(path -> new Unit(0, new Path(path), path.length, Long.MAX_VALUE / 2, 0))
              .map(unit -> crew.submit(unit.toBytes()))
              .toList();
      return running.stream().map(Supplier::get).map(Outcome::of).toList();
    }
  }
}
