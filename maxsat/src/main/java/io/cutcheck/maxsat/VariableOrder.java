package io.cutcheck.maxsat;

import java.util.Arrays;

/** A heap of variables, those of recent conflicts first (VSIDS; Moskewicz et al. 2001). */
final class VariableOrder {
  private static final double GROWTH = 1.05;
  private static final double RESCALE_AT = 1e100;

  private int[] heap = {};
  private int[] placeOf = {};
  private double[] activity = {};
  private int size;
  private double increment = 1;

  void grow(int variables) {
    int before = heap.length;
    heap = Arrays.copyOf(heap, variables);
    activity = Arrays.copyOf(activity, variables);
    placeOf = Arrays.copyOf(placeOf, variables);
    Arrays.fill(placeOf, before, variables, -1);
  }

  boolean isEmpty() {
    return size == 0;
  }

  void insert(int variable) {
    if (placeOf[variable] < 0) {
      rise(variable, size++);
    }
  }

  void bump(int variable) {
    activity[variable] += increment;
    if (placeOf[variable] >= 0) {
      rise(variable, placeOf[variable]);
    }
  }

  void decay() {
    increment *= GROWTH;
    if (increment > RESCALE_AT) {
      increment /= RESCALE_AT;
      Arrays.setAll(activity, variable -> activity[variable] / RESCALE_AT);
    }
  }

  int pop() {
    int top = heap[0];
    int last = heap[--size];
    int place = 0;
    for (int child = 1; child < size; child = 2 * place + 1) {
      if (child + 1 < size && activity[heap[child + 1]] > activity[heap[child]]) {
        child++;
      }
      if (activity[heap[child]] <= activity[last]) {
        break;
      }
      put(heap[child], place);
      place = child;
    }
    put(last, place);
    placeOf[top] = -1;
    return top;
  }

  private void rise(int variable, int from) {
    int place = from;
    while (place > 0 && activity[heap[(place - 1) / 2]] < activity[variable]) {
      put(heap[(place - 1) / 2], place);
      place = (place - 1) / 2;
    }
    put(variable, place);
  }

  private void put(int variable, int place) {
    heap[place] = variable;
    placeOf[variable] = place;
  }
}
