package io.cutcheck.view.diagram;

import java.util.ArrayList;
import java.util.List;

/**
 * Builds the bands of values under a lane. Events that are not shown change values too, so each
 * value is sampled at every column, just before it, and at the cut.
 */
record BandBuilder(int[] cut, DiagramFocus focus, TimeAxis axis, int from, int to) {
  /** The cut is drawn at column -0.5, so these keep a hidden change on its own side of it. */
  private static final double BEFORE_COLUMN = 0.3;

  private static final double BEFORE_CUT = -0.7;

  private record Sample(double column, int state) {}

  DiagramWindow.Band band(VariableTrack track, int process) {
    List<DiagramWindow.Segment> segments = new ArrayList<>();
    for (Sample sample : samples(process)) {
      String value = track.valueAt(process, sample.state);
      boolean decides = focus.reads(process, track.name(), sample.state);
      if (segments.isEmpty() || !segments.getLast().value().equals(value)) {
        segments.add(new DiagramWindow.Segment(sample.column, value, decides));
      } else if (decides) {
        segments.add(new DiagramWindow.Segment(segments.removeLast().column(), value, true));
      }
    }
    return new DiagramWindow.Band(track.name(), segments);
  }

  private List<Sample> samples(int process) {
    List<Sample> samples = new ArrayList<>();
    int opening = axis.stateBefore(process, from);
    samples.add(new Sample(from - 1, from == 0 ? cut[process] : opening));
    for (int column = from; column <= to; column++) {
      if (column == 0) {
        samples.add(new Sample(BEFORE_CUT, cut[process]));
      }
      if (column < to) {
        samples.add(new Sample(column - BEFORE_COLUMN, axis.stateBefore(process, column)));
        samples.add(new Sample(column, axis.stateAfter(process, column)));
      }
    }
    return samples;
  }
}
