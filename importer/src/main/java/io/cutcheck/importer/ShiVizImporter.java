package io.cutcheck.importer;

import io.cutcheck.importer.ShiVizParser.LogSection;
import io.cutcheck.importer.VectorClockLog.ClockedEvent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Imports the vector-clock logs that ShiViz reads and GoVector writes. */
public final class ShiVizImporter {
  static final String GOVECTOR_PATTERN = "(?<host>\\S*) (?<clock>{.*}) *\\n(?<event>.*)";

  /** With timestamps, GoVector writes one on the line before. */
  static final String USUAL_DELIMITER = "^(\\d+  \\n)?=== (?<trace>.*) === *$";

  private final Optional<String> pattern;
  private final Optional<String> delimiter;
  private final List<ShiVizFile> files = new ArrayList<>();
  private final Set<String> notes = new LinkedHashSet<>();
  private final ImportDoubts inputDoubts = new ImportDoubts();

  /**
   * @param pattern matches one event, with the groups {@code host} and {@code clock}
   * @param delimiter matches what separates executions; its group {@code trace} names the next
   */
  public ShiVizImporter(Optional<String> pattern, Optional<String> delimiter) {
    this.pattern = pattern;
    this.delimiter = delimiter;
  }

  /**
   * @param file the content's name in messages
   */
  public void add(String file, byte[] content) throws ImportException {
    try {
      files.add(ShiVizFile.read(file, content, pattern, delimiter, notes));
    } catch (StackOverflowError e) {
      throw new ImportException(
          file + ": the pattern repeats a group too often for this text; write [^]* for (.|\\n)*");
    }
    if (files.getLast().hasHole()) {
      recordLoss(file + " has a stretch of zero bytes, as when its machine has lost power");
    }
  }

  /** Remembers a reason why the runs lack events. */
  public void recordLoss(String why) {
    inputDoubts.add(
        DoubtKind.LOST_EVENTS, "events may be missing, so the run is not sealed: " + why);
  }

  /** Makes a run of each execution in the files that have been added. */
  public ImportResult finish(ImportOptions options) throws ImportException, IOException {
    if (files.isEmpty()) {
      throw new ImportException("no files in the input");
    }
    List<List<LogSection>> executions = Executions.of(files, inputDoubts);
    // Text among no events may be all that is left of any execution's.
    files.stream()
        .flatMap(file -> file.sections().stream())
        .filter(section -> section.events().isEmpty())
        .forEach(section -> doubtUnread(section, inputDoubts));

    List<ImportResult.ImportedRun> runs = new ArrayList<>();
    List<RunBuilder> builders = new ArrayList<>();
    Set<String> warnings = new LinkedHashSet<>();
    NameSanitizer names = new NameSanitizer();
    for (List<LogSection> execution : executions) {
      String title = execution.getFirst().title();
      String name = title == null || title.isEmpty() ? "execution-" + (runs.size() + 1) : title;
      ImportDoubts doubts = new ImportDoubts();
      doubts.addAll(inputDoubts);
      builders.add(toRun(execution, doubts));
      runs.add(builders.getLast().finish(names.claim(name), options, notes));
      warnings.addAll(doubts.warnings());
    }
    InitialValue.requireProcesses(options.initialValues(), builders);
    notes.add(
        "clocks hide any message that tells its receiver nothing new, so this can't answer"
            + " questions about inflight");
    return new ImportResult(runs, List.copyOf(notes), List.copyOf(warnings));
  }

  private RunBuilder toRun(List<LogSection> execution, ImportDoubts doubts) throws ImportException {
    VectorClockLog events = new VectorClockLog();
    for (LogSection section : execution) {
      for (ClockedEvent event : section.events()) {
        events.add(event);
      }
    }
    for (LogSection section : execution) {
      doubtUnread(section, doubts);
      if (section.cutOff()) {
        doubts.add(
            DoubtKind.LOST_EVENTS,
            "%s:%d: the file ends before this event's text, so the run is not sealed; it is cut off, or the pattern does not fit"
                .formatted(section.file(), section.events().getLast().line()));
      }
      section.withClocks().entrySet().stream()
          .filter(text -> ShiVizParser.hasSwallowedAnother(text.getValue(), events))
          .findFirst()
          .ifPresent(
              text ->
                  doubts.add(
                      DoubtKind.MIXED_LINES,
                      ("%s:%d: this event's text looks like the entry of an event that is missing,"
                              + " so the run is not sealed; see whether writers have mixed their"
                              + " lines")
                          .formatted(section.file(), text.getKey())));
    }
    doubtUnnamedHosts(execution, doubts);
    return events.toRun(doubts, files.size() > 1);
  }

  private static void doubtUnnamedHosts(List<LogSection> execution, ImportDoubts doubts) {
    var entries = execution.stream().flatMap(it -> it.events().stream()).toList();
    Set<String> named = new HashSet<>();
    entries.forEach(entry -> named.addAll(entry.clock().keySet()));
    entries.stream()
        .filter(entry -> !named.contains(entry.host()))
        .findFirst()
        .ifPresent(
            entry ->
                doubts.add(
                    DoubtKind.SKIPPED_INPUT,
                    "%s:%d: no clock names the host \"%.80s\", so this may be other output, and no process"
                        .formatted(entry.file(), entry.line(), entry.host())));
  }

  private static void doubtUnread(LogSection section, ImportDoubts doubts) {
    if (!section.skippedLines().isEmpty()) {
      doubts.add(
          DoubtKind.SKIPPED_INPUT,
          "%s:%d: skipped text that the pattern does not match (%d in all)"
              .formatted(
                  section.file(),
                  section.skippedLines().getFirst(),
                  section.skippedLines().size()));
    }
    if (section.unendedLine().isPresent()) {
      doubts.add(
          DoubtKind.UNENDED_LINE,
          ("%s:%d: the last line has no line break, so the file may be cut off inside an event;"
                  + " if it is whole, end it with one")
              .formatted(section.file(), section.unendedLine().getAsInt()));
    }
  }
}
