package io.cutcheck.view.diagram;

import io.cutcheck.trace.LogLine;
import io.cutcheck.trace.LogLines;
import io.cutcheck.trace.RejectedRun;
import io.cutcheck.trace.Trace;
import io.cutcheck.view.text.Truncation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds a window's lanes: the events of each process, with their values and log lines.
 *
 * @param added the tracks that the reader has asked for
 */
record LaneBuilder(
    Trace trace,
    BandBuilder bands,
    EventSelection selection,
    List<VariableTrack> added,
    Optional<CausalCone> cone,
    LogLines lines) {
  private static final int MOST_VARIABLES = 16;
  private static final int MOST_GUESSED_BANDS = 2;
  private static final int LONGEST_LINE = 240;
  private static final int LONGEST_LABEL = 80;

  /** Each read decompresses a log from its start, so events this close are read together. */
  private static final int LONGEST_GAP_READ = 2000;

  DiagramWindow.Lane lane(int process) throws IOException, RejectedRun {
    int before = bands.axis().stateBefore(process, bands.from());
    int after = bands.axis().stateBefore(process, bands.to());
    int[] numbers =
        selection
            .between(trace.events(), process, before, after)
            .map(trace.events()::numberOf)
            .toArray();
    List<VariableTrack> variables = variables(process, numbers);
    Map<String, String> values = new LinkedHashMap<>();
    variables.forEach(track -> values.put(track.name(), track.valueAt(process, before)));
    List<DiagramWindow.Event> events = new ArrayList<>();
    for (LogLine line : read(process, numbers)) {
      int previous = events.isEmpty() ? before : events.getLast().number();
      events.add(event(process, line, previous, variables));
    }
    return new DiagramWindow.Lane(
        trace.processNames().get(process),
        trace.fileOf(process),
        bands.focus().deciding().contains(process),
        bands.cut()[process],
        trace.events().countOf(process),
        values,
        events,
        drawn(process, numbers, variables).map(track -> bands.band(track, process)).toList(),
        cone.map(found -> found.on(process)).orElse(null));
  }

  private List<LogLine> read(int process, int[] numbers) throws IOException, RejectedRun {
    List<LogLine> found = new ArrayList<>();
    int start = 0;
    for (int at = 0; at < numbers.length; at++) {
      if (at + 1 == numbers.length || numbers[at + 1] - numbers[start] > LONGEST_GAP_READ) {
        lines.read(process, numbers[start], numbers[at]).stream()
            .filter(line -> Arrays.binarySearch(numbers, line.number()) >= 0)
            .forEach(found::add);
        start = at + 1;
      }
    }
    return found;
  }

  /** Those that the process ever sets: the query's first, then those that its causes change. */
  private List<VariableTrack> variables(int process, int[] numbers) {
    Stream<VariableTrack> others =
        trace.variables().values().stream()
            .filter(variable -> variable.name().length() <= LONGEST_LABEL)
            .map(variable -> VariableTrack.of(trace, variable.name(), variable))
            .sorted(
                Comparator.comparingInt(
                    track ->
                        selection.scope().equals("causes")
                            ? -changes(track, process, numbers)
                            : 0));
    return onProcess(process, Stream.concat(bands.focus().tracks().stream(), others))
        .limit(MOST_VARIABLES)
        .toList();
  }

  /**
   * The query's variables, where they matter, and the reader's. Among the causes, also those that
   * the events change more than once, as a voter's change its vote.
   */
  private Stream<VariableTrack> drawn(int process, int[] numbers, List<VariableTrack> variables) {
    List<VariableTrack> tracks = new ArrayList<>(bands.focus().decidingTracks(process));
    if (selection.isAll() || tracks.isEmpty() && bands.focus().deciding().contains(process)) {
      tracks.addAll(bands.focus().tracks());
    }
    if (selection.scope().equals("causes")) {
      Set<String> taken = tracks.stream().map(VariableTrack::name).collect(Collectors.toSet());
      variables.stream()
          .filter(track -> !taken.contains(track.name()) && changes(track, process, numbers) > 1)
          .limit(MOST_GUESSED_BANDS)
          .forEach(tracks::add);
    }
    tracks.addAll(added);
    return onProcess(process, tracks.stream());
  }

  /** How many of these events change the value before the cut. */
  private int changes(VariableTrack track, int process, int[] numbers) {
    return (int)
        Arrays.stream(numbers)
            .filter(it -> it <= bands.cut()[process])
            .filter(it -> !track.valueAt(process, it).equals(track.valueAt(process, it - 1)))
            .count();
  }

  private Stream<VariableTrack> onProcess(int process, Stream<VariableTrack> tracks) {
    Map<String, VariableTrack> byName = new LinkedHashMap<>();
    // That a process never has a key may be just what decides.
    tracks
        .filter(it -> it.isOn().test(process) || bands.focus().decidingTracks(process).contains(it))
        .forEach(it -> byName.putIfAbsent(it.name(), it));
    return byName.values().stream();
  }

  private DiagramWindow.Event event(
      int process, LogLine line, int previous, List<VariableTrack> variables) {
    int number = line.number();
    Map<String, String> set = new LinkedHashMap<>();
    for (VariableTrack track : variables) {
      String value = track.valueAt(process, number);
      if (!value.equals(track.valueAt(process, previous))) {
        set.put(track.name(), value);
      }
    }
    String label = trace.strings().get(trace.labels().codeAt(process, number));
    return new DiagramWindow.Event(
        number,
        (int) bands.axis().of(trace.events().event(process, number)),
        line.line(),
        label.isEmpty() ? null : Truncation.truncate(label, LONGEST_LABEL),
        Truncation.truncate(line.text(), LONGEST_LINE),
        set,
        number - previous - 1);
  }

  List<DiagramWindow.Mark> marks() throws IOException, RejectedRun {
    List<DiagramWindow.Mark> marks = new ArrayList<>();
    DiagramFocus focus = bands.focus();
    for (int event :
        Stream.concat(focus.events().stream(), focus.leadUp().stream()).distinct().toList()) {
      int process = trace.events().processOf(event);
      int number = trace.events().numberOf(event);
      for (LogLine line : lines.read(process, number, number)) {
        marks.add(
            new DiagramWindow.Mark(
                trace.processNames().get(process),
                number,
                bands.axis().of(event),
                event == focus.culprit(),
                Truncation.truncate(line.text(), LogLine.MOST_TEXT_BYTES / 4)));
      }
    }
    return marks;
  }
}
