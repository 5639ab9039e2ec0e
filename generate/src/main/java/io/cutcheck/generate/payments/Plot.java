package io.cutcheck.generate.payments;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Which scenes a run has room for, and where among the background traffic each is played. */
final class Plot {
  private record Scene(double position, int mostEvents, Runnable script) {}

  private final List<Scene> scenes = new ArrayList<>();
  private final Traffic traffic;
  private final int events;
  private int spareEvents;

  Plot(Traffic traffic, int events) {
    this.traffic = traffic;
    this.events = events;
    this.spareEvents = events - traffic.committedEvents();
  }

  /** Adds a scene at a position from 0 to 1, if there is still room for it. */
  void add(double position, int mostEvents, Runnable script) {
    if (mostEvents <= spareEvents) {
      spareEvents -= mostEvents;
      scenes.add(new Scene(position, mostEvents, script));
    }
  }

  /** Plays the run to its end. A scene is never interrupted, so only its own messages order it. */
  void play() {
    int reserved = traffic.committedEvents();
    scenes.sort(Comparator.comparingDouble(Scene::position));
    for (Scene scene : scenes) {
      traffic.runUntil(reserved + (int) (scene.position() * spareEvents));
      scene.script().run();
      reserved += scene.mostEvents();
    }
    traffic.runUntil(events);
    traffic.drain();
  }
}
