package io.cutcheck.verify.term;

import io.cutcheck.query.meter.Meter;
import io.cutcheck.verify.term.GroundTerm.Local;
import io.cutcheck.verify.term.GroundTerm.Traffic;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * What a term reads, if its locals are about only a few processes.
 *
 * @param processes those of the locals, in order
 * @param locals each as often as the term uses it
 * @param messages how many messages in flight it counts
 */
public record SmallSupport(int[] processes, List<Local> locals, long messages) {
  private static final int MOST_OPERANDS = 4096;

  /** Nothing, if there are more processes, or if the term is huge. */
  public static Optional<SmallSupport> of(GroundTerm term, int mostProcesses, Meter meter) {
    IntArrayList processes = new IntArrayList(4);
    List<Local> locals = new ArrayList<>(4);
    long messages = 0;
    List<GroundTerm> visited = new ArrayList<>(List.of(term));
    for (int i = 0; i < visited.size(); i++) {
      meter.charge(4);
      switch (visited.get(i)) {
        case Local local -> {
          locals.add(local);
          if (!processes.contains(local.process())) {
            processes.add(local.process());
          }
        }
        case Traffic traffic -> messages += traffic.messages().length;
        case GroundTerm other -> visited.addAll(other.operands());
      }
      if (processes.size() > mostProcesses || visited.size() > MOST_OPERANDS) {
        return Optional.empty();
      }
    }
    int[] sorted = processes.toIntArray();
    Arrays.sort(sorted);
    return Optional.of(new SmallSupport(sorted, locals, messages));
  }

  /** State 0, and then each state of the process at which one of the locals changes. */
  public static int[] breakpoints(List<Local> locals, int process) {
    int[] merged = {0};
    for (Local local : locals) {
      if (local.process() == process) {
        merged = merge(merged, local);
      }
    }
    return merged;
  }

  private static int[] merge(int[] states, Local local) {
    int[] merged = new int[states.length + local.pieces() - 1];
    int size = 0;
    for (int i = 0, piece = local.first(); i < states.length || piece < local.last(); ) {
      int mine = i < states.length ? states[i] : Integer.MAX_VALUE;
      int theirs = local.end(piece);
      merged[size++] = Math.min(mine, theirs);
      i += mine <= theirs ? 1 : 0;
      piece += theirs <= mine ? 1 : 0;
    }
    return size == merged.length ? merged : Arrays.copyOf(merged, size);
  }
}
