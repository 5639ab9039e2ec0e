package io.cutcheck.importer;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.cutcheck.importer.ShiVizFile.DelimiterOrigin;
import io.cutcheck.importer.ShiVizParser.LogSection;
import io.cutcheck.importer.VectorClockLog.ClockedEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which sections of the input are one execution. In a file that one writer has made, each
 * section is. Where each process has written its own delimiters, as GoVector's do, an execution is
 * the sections of one name, if all files have the same names, or else the nth of every process.
 */
final class Executions {
  private static final String GOVECTOR_TITLE = "Execution #";

  private Executions() {}

  /** Each execution's sections. What it doubts applies to them all. */
  static List<List<LogSection>> of(List<ShiVizFile> files, ImportDoubts doubts)
      throws ImportException {
    List<LogSection> sections =
        files.stream()
            .flatMap(file -> file.sections().stream())
            .filter(it -> !it.events().isEmpty())
            .toList();
    if (files.size() > 1
        && haveSameNamedParts(files)
        && !anyHostGoesOn(sections)
        && (byProcess(sections).size() > 1
            || files.stream().anyMatch(it -> titledParts(it).size() > 1))) {
      if (byProcess(sections).size() == 1) {
        doubtDivision(files.getFirst().origin(), sections, doubts);
      }
      return List.copyOf(
          sections.stream()
              .collect(groupingBy(LogSection::title, LinkedHashMap::new, toList()))
              .values());
    }
    DelimiterOrigin origin = files.getFirst().origin();
    if (files.size() > 1
        || origin == DelimiterOrigin.DENIED
        || sections.stream().anyMatch(Executions::isMarkedByGoVector)) {
      List<List<LogSection>> executions = byProcess(sections);
      if (executions.size() > 1 && executions.stream().anyMatch(it -> it.size() > 1)) {
        requireSameHosts(executions);
        requireSameParts(executions, files);
      }
      if (files.size() > 1 && executions.size() == 1) {
        requireJoinedParts(sections, files);
      }
      return executions;
    }
    doubtDivision(origin, sections, doubts);
    return sections.stream().map(List::of).toList();
  }

  private static void doubtDivision(
      DelimiterOrigin origin, List<LogSection> sections, ImportDoubts doubts) {
    Set<String> firstHosts = sections.getFirst().hosts();
    if (origin == DelimiterOrigin.NOBODY
        && sections.stream().anyMatch(it -> Collections.disjoint(it.hosts(), firstHosts))) {
      doubts.add(
          DoubtKind.DIVIDED_RUN,
          sections.getFirst().file()
              + ": lines such as \"=== name ===\" divide it into executions that share no host. If"
              + " it is one run, give --delimiter ''");
    }
  }

  private static List<LogSection> titledParts(ShiVizFile file) {
    return file.sections().stream()
        .filter(it -> it.title() != null && !it.events().isEmpty())
        .toList();
  }

  /** Parts of a file that no chain of clocks joins may be executions whose hosts have new names. */
  private static void requireJoinedParts(List<LogSection> sections, List<ShiVizFile> files)
      throws ImportException {
    Map<String, Set<String>> groups = new HashMap<>();
    for (LogSection part : sections) {
      Set<String> joined = new HashSet<>(part.hosts());
      part.events().forEach(event -> joined.addAll(event.clock().keySet()));
      List.copyOf(joined).forEach(host -> joined.addAll(groups.getOrDefault(host, Set.of())));
      joined.forEach(host -> groups.put(host, joined));
    }
    for (ShiVizFile file : files) {
      Set<String> hosts = hostsOf(titledParts(file));
      if (hosts.stream().limit(1).anyMatch(host -> !groups.get(host).containsAll(hosts))) {
        throw new ImportException(
            titledParts(file).getFirst().file()
                + ": its parts share no host, so they may be one run or several. If they are one,"
                + " give --delimiter ''; otherwise import the parts of one execution alone");
      }
    }
  }

  /** Its title has the date, as in "Execution #Mon Jan 2 15:04:05 UTC 2006". */
  private static boolean isMarkedByGoVector(LogSection section) {
    return section.title() != null
        && section.title().matches(GOVECTOR_TITLE + ".*\\d:\\d\\d:\\d\\d.*");
  }

  /** Null if its delimiter does not say which execution it begins. */
  private static String nameOf(LogSection section) {
    return "".equals(section.title()) || isMarkedByGoVector(section) ? null : section.title();
  }

  /** Whether each file has the same names, once each, and no event outside them. */
  private static boolean haveSameNamedParts(List<ShiVizFile> files) {
    Set<Set<String>> namesByFile = new HashSet<>();
    for (ShiVizFile file : files) {
      Set<String> names = new HashSet<>();
      for (LogSection part : file.sections()) {
        boolean isPart = part.title() != null || !part.events().isEmpty();
        if (isPart && (nameOf(part) == null || !names.add(nameOf(part)))) {
          return false;
        }
      }
      namesByFile.add(names);
    }
    return namesByFile.size() == 1;
  }

  /** Whether some clock counts an event that lies under another name, as with phases of one run. */
  private static boolean anyHostGoesOn(List<LogSection> sections) {
    Set<List<String>> begun = new HashSet<>();
    Set<List<String>> counted = new HashSet<>();
    for (LogSection part : sections) {
      for (ClockedEvent event : part.events()) {
        if (event.number() == 1) {
          begun.add(List.of(part.title(), event.host()));
        }
        event.clock().entrySet().stream()
            .filter(count -> count.getValue() > 0 || count.getKey().equals(event.host()))
            .forEach(count -> counted.add(List.of(part.title(), count.getKey())));
      }
    }
    return !begun.containsAll(counted);
  }

  /** The nth part with events is not the nth part, if a process had nothing to log in one. */
  private static void requireSameParts(List<List<LogSection>> executions, List<ShiVizFile> files)
      throws ImportException {
    Map<LogSection, Integer> emptyBefore = new IdentityHashMap<>();
    for (ShiVizFile file : files) {
      int empty = 0;
      for (LogSection part : file.sections()) {
        emptyBefore.put(part, empty);
        empty += part.title() != null && part.events().isEmpty() ? 1 : 0;
      }
    }
    boolean named =
        executions.stream()
                .map(it -> nameOf(it.getFirst()))
                .filter(Objects::nonNull)
                .distinct()
                .count()
            == executions.size();
    for (List<LogSection> parts : executions) {
      List<String> names =
          parts.stream().map(Executions::nameOf).filter(Objects::nonNull).distinct().toList();
      if (names.size() > 1) {
        throw new ImportException(
            ("%s: by their places, the parts \"%s\" and \"%s\" are one execution, but not by their"
                    + " names; import the parts of one execution alone, or give a --delimiter whose"
                    + " group trace has only what their names share")
                .formatted(parts.getFirst().file(), names.get(0), names.get(1)));
      }
      // In one file, an empty part may be any process's.
      int expected = files.size() == 1 ? 0 : emptyBefore.get(parts.getFirst());
      if (!named && parts.stream().anyMatch(it -> emptyBefore.get(it) != expected)) {
        throw new ImportException(
            parts.getFirst().file()
                + ": some parts have no events and no name of their own, so which belong together"
                + " can't be told; import the parts of one execution alone");
      }
    }
  }

  private static List<List<LogSection>> byProcess(List<LogSection> sections)
      throws ImportException {
    List<List<LogSection>> executions = new ArrayList<>();
    Map<String, Integer> latest = new HashMap<>();
    for (LogSection section : sections) {
      int index = 0;
      for (ClockedEvent event : section.events()) {
        // A host that goes on counting after a delimiter is in the same execution.
        if (section.title() != null && latest.containsKey(event.host())) {
          index = Math.max(index, latest.get(event.host()) + (event.number() <= 1 ? 1 : 0));
        }
      }
      if (index == executions.size()) {
        executions.add(new ArrayList<>());
      }
      executions.get(index).add(section);
      for (String host : section.hosts()) {
        latest.put(host, index);
      }
    }
    return executions;
  }

  /** Were a process absent from one execution, its later sections would go with the wrong ones. */
  private static void requireSameHosts(List<List<LogSection>> executions) throws ImportException {
    Set<String> all = new TreeSet<>();
    executions.forEach(execution -> all.addAll(hostsOf(execution)));
    for (List<LogSection> execution : executions) {
      Set<String> absent = new TreeSet<>(all);
      absent.removeAll(hostsOf(execution));
      if (!absent.isEmpty()) {
        throw new ImportException(
            ("%s: the input has %d executions, but \"%s\" has fewer, so which parts belong together"
                    + " can't be told; import the parts of one execution alone")
                .formatted(
                    execution.getFirst().file(), executions.size(), absent.iterator().next()));
      }
    }
  }

  private static Set<String> hostsOf(List<LogSection> execution) {
    Set<String> hosts = new HashSet<>();
    execution.forEach(section -> hosts.addAll(section.hosts()));
    return hosts;
  }
}
