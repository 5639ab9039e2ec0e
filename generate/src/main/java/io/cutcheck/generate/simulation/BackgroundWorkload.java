package io.cutcheck.generate.simulation;

/** Random work that fills a run between its scenarios, and breaks no invariant. */
public interface BackgroundWorkload {
  /** The events written, and those that the work begun will take to finish. */
  int committedEvents();

  /** Runs until {@link #committedEvents} is at least this, and never takes it beyond. */
  void runUntil(int events);

  /** Finishes the work begun, which leaves nothing in flight that will arrive. */
  void drain();
}
