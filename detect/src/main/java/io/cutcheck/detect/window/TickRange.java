package io.cutcheck.detect.window;

/** The cuts of these ticks, both included. */
record TickRange(int first, int last) {
  boolean isDivisible() {
    return first < last;
  }

  int middle() {
    return (first + last) >>> 1;
  }

  TickRange early() {
    return new TickRange(first, middle());
  }

  TickRange late() {
    return new TickRange(middle() + 1, last);
  }
}
