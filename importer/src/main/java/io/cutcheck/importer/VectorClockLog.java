package io.cutcheck.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The events of one execution, each with a vector clock. Converts the clocks into the fewest
 * messages that give the same order: an event receives from each event that its clock newly counts,
 * unless another of those already counts that one.
 */
final class VectorClockLog {
  record ClockedEvent(
      String host,
      Map<String, Long> clock,
      String file,
      int line,
      String label,
      Map<String, Object> variables) {
    /** Its place, as a message about the other event names it. */
    String seenFrom(ClockedEvent other) {
      return file.equals(other.file) ? "line " + line : file + ":" + line;
    }

    long knows(String other) {
      return clock.getOrDefault(other, 0L);
    }

    long number() {
      return knows(host);
    }
  }

  private final Map<String, List<ClockedEvent>> byHost = new TreeMap<>();
  private final Map<String, ClockedEvent> initialStates = new TreeMap<>();

  /** An entry whose clock counts nothing is not an event: it is its host's initial state. */
  void add(ClockedEvent entry) throws ImportException {
    List<ClockedEvent> own = byHost.computeIfAbsent(entry.host(), _ -> new ArrayList<>());
    if (entry.clock().values().stream().anyMatch(count -> count > 0)) {
      own.add(entry);
    } else if (initialStates.put(entry.host(), entry) instanceof ClockedEvent first
        && !first.variables().equals(entry.variables())) {
      throw error(
          entry,
          "the clock counts nothing, as on %s, so \"%s\" has two initial states; count each"
              + " event",
          first.seenFrom(entry),
          entry.host());
    }
  }

  int countOf(String host) {
    return byHost.getOrDefault(host, List.of()).size();
  }

  /**
   * @param namesFiles whether an event's line needs its file beside it
   */
  RunBuilder toRun(ImportDoubts doubts, boolean namesFiles) throws ImportException {
    RunBuilder builder = new RunBuilder(doubts);
    Map<String, List<RunBuilder.ImportedEvent>> events = new TreeMap<>();
    for (String host : byHost.keySet()) {
      sortByOwnClock(byHost.get(host));
      RunBuilder.ImportedLog process = builder.process(host);
      process.init().set("host", host);
      events.put(
          host,
          byHost.get(host).stream()
              .map(entry -> describe(entry, process.addEvent(), namesFiles))
              .toList());
    }
    for (ClockedEvent initial : initialStates.values()) {
      initial.variables().forEach(builder.process(initial.host()).init()::set);
    }
    for (List<ClockedEvent> entries : byHost.values()) {
      for (int index = 0; index < entries.size(); index++) {
        ClockedEvent entry = entries.get(index);
        for (ClockedEvent sender : senders(entry, index == 0 ? null : entries.get(index - 1))) {
          builder.link(
              events.get(sender.host()).get((int) sender.number() - 1),
              events.get(entry.host()).get(index));
        }
      }
    }
    return builder;
  }

  private static RunBuilder.ImportedEvent describe(
      ClockedEvent entry, RunBuilder.ImportedEvent event, boolean namesFile) {
    if (entry.label() != null) {
      event.line().put("label", entry.label());
    }
    event.line().putObject("meta").put("source_line", entry.line());
    if (namesFile) {
      event.line().withObjectProperty("meta").put("source_file", entry.file());
    }
    entry.variables().forEach(event::set);
    return event;
  }

  private void sortByOwnClock(List<ClockedEvent> entries) throws ImportException {
    entries.sort(Comparator.comparingLong(ClockedEvent::number));
    for (int index = 0; index < entries.size(); index++) {
      ClockedEvent entry = entries.get(index);
      if (entry.number() == 0) {
        throw error(entry, "the clock does not count this event's own host, \"%s\"", entry.host());
      }
      if (entry.number() <= index) {
        throw error(
            entry,
            "the clock of \"%s\" goes backwards or stands still: %s has its event %d too; if"
                + " the file holds several executions, give --delimiter",
            entry.host(),
            entries.get(index - 1).seenFrom(entry),
            entry.number());
      }
      if (entry.number() > index + 1) {
        throw error(
            entry,
            "this is event %d of \"%s\", but its event %d is missing, or the pattern does not match"
                + " it",
            entry.number(),
            entry.host(),
            index + 1);
      }
    }
  }

  private List<ClockedEvent> senders(ClockedEvent entry, ClockedEvent previous)
      throws ImportException {
    if (previous != null) {
      requireCovers(entry, previous);
    }
    List<ClockedEvent> news = new ArrayList<>();
    for (String host : entry.clock().keySet()) {
      long number = entry.knows(host);
      if (!host.equals(entry.host()) && number > (previous == null ? 0 : previous.knows(host))) {
        if (number > countOf(host)) {
          throw error(
              entry,
              "the clock counts event %d of \"%s\", %s",
              number,
              host,
              byHost.containsKey(host)
                  ? "which is missing, or the pattern does not match it"
                  : "which has no events in this execution; name its file too");
        }
        ClockedEvent sender = byHost.get(host).get((int) number - 1);
        if (sender.knows(entry.host()) >= entry.number()) {
          throw error(
              entry,
              "this event and that of %s each claim to follow the other",
              sender.seenFrom(entry));
        }
        requireCovers(entry, sender);
        news.add(sender);
      }
    }
    return news.stream()
        .filter(
            one ->
                news.stream()
                    .noneMatch(other -> other != one && other.knows(one.host()) >= one.number()))
        .toList();
  }

  private void requireCovers(ClockedEvent later, ClockedEvent earlier) throws ImportException {
    for (String host : earlier.clock().keySet()) {
      if (later.knows(host) < earlier.knows(host)) {
        throw error(
            later,
            "the clock goes backwards: \"%s\" is %d here, but %d on %s, which this event"
                + " follows",
            host,
            later.knows(host),
            earlier.knows(host),
            earlier.seenFrom(later));
      }
    }
  }

  private ImportException error(ClockedEvent entry, String format, Object... arguments) {
    return new ImportException(entry.file(), entry.line(), format.formatted(arguments));
  }
}
