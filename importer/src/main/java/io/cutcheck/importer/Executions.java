package io.cutcheck.importer;

import io.cutcheck.importer.ShiVizFile.DelimiterOrigin;
import io.cutcheck.importer.ShiVizParser.LogSection;
import io.cutcheck.importer.VectorClockLog.ClockedEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Decides which sections of the input are one execution. In a file that one writer has made, each
 * section is. Where each process has written its own delimiters, as GoVector's do, an execution is
 * the nth section of every process.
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
    DelimiterOrigin origin = files.getFirst().origin();
    if (files.size() > 1
        || origin == DelimiterOrigin.DENIED
        || sections.stream().anyMatch(Executions::isMarkedByGoVector)) {
      return byProcess(sections);
    }
    Set<String> firstHosts = sections.getFirst().hosts();
    if (origin == DelimiterOrigin.NOBODY
        && sections.stream().anyMatch(it -> Collections.disjoint(it.hosts(), firstHosts))) {
      doubts.add(
          DoubtKind.DIVIDED_RUN,
          sections.getFirst().file()
              + ": lines such as \"=== name ===\" divide it into executions that share no host. If"
              + " it is one run, give --delimiter ''");
    }
    return sections.stream().map(List::of).toList();
  }

  /** Its title has the date, as in "Execution #Mon Jan 2 15:04:05 UTC 2006". */
  private static boolean isMarkedByGoVector(LogSection section) {
    return section.title() != null
        && section.title().matches(GOVECTOR_TITLE + ".*\\d:\\d\\d:\\d\\d.*");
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
    if (executions.stream().anyMatch(it -> it.size() > 1)) {
      requireSameHosts(executions);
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
