package io.cutcheck.generate.simulation;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Which scenarios a run has room for, and where among the background traffic each is played. */
public final class ScenarioSchedule {
  private record Scenario(double position, int mostEvents, Runnable script) {}

  private final List<Scenario> scenarios = new ArrayList<>();
  private final BackgroundWorkload traffic;
  private final int events;
  private int spareEvents;

  public ScenarioSchedule(BackgroundWorkload traffic, int events) {
    this.traffic = traffic;
    this.events = events;
    this.spareEvents = events - traffic.committedEvents();
  }

  /** Adds a scenario at a position from 0 to 1, if there is still room for it. */
  public void add(double position, int mostEvents, Runnable script) {
    if (mostEvents <= spareEvents) {
      spareEvents -= mostEvents;
      scenarios.add(new Scenario(position, mostEvents, script));
    }
  }

  /**
   * Plays the run to its end. A scenario is never interrupted, so only its own messages order it.
   */
  public void play() {
    int reserved = traffic.committedEvents();
    scenarios.sort(Comparator.comparingDouble(Scenario::position));
    for (Scenario scenario : scenarios) {
      traffic.runUntil(reserved + (int) (scenario.position() * spareEvents));
      scenario.script().run();
      reserved += scenario.mostEvents();
    }
    traffic.runUntil(events);
    traffic.drain();
  }
}
