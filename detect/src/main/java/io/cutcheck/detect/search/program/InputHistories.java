package io.cutcheck.detect.search.program;

import io.cutcheck.detect.search.space.SearchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** The {@link InputHistory} of each lane and input: a lane's are {@code first(lane)} and on. */
public final class InputHistories {
  private final Program program;
  private final List<InputHistory> tracks = new ArrayList<>();
  private final int[] first;

  public InputHistories(Program program) {
    this.program = program;
    SearchSpace space = program.space();
    int[] least = space.least();
    int[] greatest = space.greatest();
    int inputs = program.nodes().count();
    int[] sizes = new int[inputs];
    int[][] moves = new int[inputs][];
    long[][] totals = new long[inputs][];
    first = new int[space.lanes() + 1];
    for (int lane = 0; lane < space.lanes(); lane++) {
      addLane(least[lane], greatest[lane], sizes, moves, totals);
      first[lane + 1] = tracks.size();
    }
  }

  Program program() {
    return program;
  }

  int count() {
    return tracks.size();
  }

  int first(int lane) {
    return first[lane];
  }

  InputHistory get(int track) {
    return tracks.get(track);
  }

  private void addLane(int from, int to, int[] sizes, int[][] moves, long[][] totals) {
    MoveEffects effects = program.effects();
    IntArrayList inputs = new IntArrayList();
    for (int effect = effects.first(from); effect < effects.first(to); effect++) {
      if (sizes[effects.input(effect)]++ == 0) {
        inputs.add(effects.input(effect));
      }
    }
    for (int input : inputs) {
      moves[input] = new int[sizes[input]];
      totals[input] = new long[sizes[input] + 1];
      sizes[input] = 0;
    }
    for (int move = from; move < to; move++) {
      for (int effect = effects.first(move); effect < effects.first(move + 1); effect++) {
        int input = effects.input(effect);
        int index = sizes[input]++;
        moves[input][index] = move;
        totals[input][index + 1] = totals[input][index] + effects.amount(effect);
      }
    }
    for (int input : inputs) {
      tracks.add(new InputHistory(input, moves[input], totals[input]));
      sizes[input] = 0;
    }
  }
}
