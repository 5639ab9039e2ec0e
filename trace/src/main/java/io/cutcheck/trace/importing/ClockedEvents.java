package io.cutcheck.trace.importing;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The events of one execution, from which the fewest messages that give the same order as their
 * vector clocks are recovered: an event receives from each event that it newly knows of, unless
 * another such event already knew of that one.
 */
final class ClockedEvents {
  record Entry(
      String host, Map<String, Long> clock, int line, String label, Map<String, Object> variables) {
    long knows(String other) {
      return clock.getOrDefault(other, 0L);
    }

    long number() {
      return knows(host);
    }
  }

  private final String file;
  private final Map<String, List<Entry>> byHost = new TreeMap<>();

  ClockedEvents(String file) {
    this.file = file;
  }

  void add(Entry entry) {
    byHost.computeIfAbsent(entry.host(), _ -> new ArrayList<>()).add(entry);
  }

  boolean isEmpty() {
    return byHost.isEmpty();
  }

  RunDraft toDraft() throws ImportError {
    RunDraft draft = new RunDraft();
    Map<String, List<RunDraft.Event>> events = new TreeMap<>();
    for (String host : byHost.keySet()) {
      sortByOwnClock(byHost.get(host));
      RunDraft.Process process = draft.process(host);
      process.init().set("host", host);
      events.put(
          host,
          byHost.get(host).stream().map(entry -> describe(entry, process.addEvent())).toList());
    }
    for (List<Entry> entries : byHost.values()) {
      for (int index = 0; index < entries.size(); index++) {
        Entry entry = entries.get(index);
        for (Entry sender : senders(entry, index == 0 ? null : entries.get(index - 1))) {
          draft.link(
              events.get(sender.host()).get((int) sender.number() - 1),
              events.get(entry.host()).get(index));
        }
      }
    }
    return draft;
  }

  private static RunDraft.Event describe(Entry entry, RunDraft.Event event) {
    if (entry.label() != null) {
      event.line().put("label", entry.label());
    }
    event.line().putObject("meta").put("source_line", entry.line());
    entry.variables().forEach(event::set);
    return event;
  }

  private void sortByOwnClock(List<Entry> entries) throws ImportError {
    entries.sort(Comparator.comparingLong(Entry::number));
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.number() == 0) {
        throw error(entry, "the clock does not count this event's own host, \"%s\"", entry.host());
      }
      if (entry.number() <= index) {
        throw error(
            entry,
            "the clock of \"%s\" goes backwards or stands still: line %d has its event %d too; if"
                + " the file holds several executions, give --delimiter",
            entry.host(),
            entries.get(index - 1).line(),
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

  private List<Entry> senders(Entry entry, Entry previous) throws ImportError {
    if (previous != null) {
      requireCovers(entry, previous);
    }
    List<Entry> news = new ArrayList<>();
    for (String host : entry.clock().keySet()) {
      long number = entry.knows(host);
      if (!host.equals(entry.host()) && number > (previous == null ? 0 : previous.knows(host))) {
        if (number > byHost.getOrDefault(host, List.of()).size()) {
          throw error(
              entry,
              "the clock counts event %d of \"%s\", which is missing, or the pattern does not match"
                  + " it",
              number,
              host);
        }
        Entry sender = byHost.get(host).get((int) number - 1);
        if (sender.knows(entry.host()) >= entry.number()) {
          throw error(
              entry,
              "this event and that of line %d each claim to follow the other",
              sender.line());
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

  private void requireCovers(Entry later, Entry earlier) throws ImportError {
    for (String host : earlier.clock().keySet()) {
      if (later.knows(host) < earlier.knows(host)) {
        throw error(
            later,
            "the clock goes backwards: \"%s\" is %d here, but %d on line %d, which this event"
                + " follows",
            host,
            later.knows(host),
            earlier.knows(host),
            earlier.line());
      }
    }
  }

  private ImportError error(Entry entry, String format, Object... arguments) {
    return new ImportError(file, entry.line(), format.formatted(arguments));
  }
}
