package io.cutcheck.cluster.gate.batch;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.cutcheck.cluster.catalog.check.Failure;
import io.cutcheck.cluster.catalog.check.Results;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A page's runs on their way from a keeper. Most end alike, so each outcome is sent once.
 *
 * @param hashes those of the members; null if 4.0 has answered
 */
public record PackedMembers(
    List<SharedOutcome> outcomes, List<PackedMember> members, List<Integer> hashes) {
  /** All that a run may share with others. Its results have no peaks. */
  public record SharedOutcome(
      boolean expired,
      List<String> warnings,
      Results results,
      boolean setAside,
      List<Failure> failures) {}

  /**
   * @param outcome its place in the list
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record PackedMember(
      String name, int events, List<String> tags, Map<Integer, Long> peaks, int outcome) {}

  static PackedMembers of(List<ReadMembers.Run> runs) {
    var places = new LinkedHashMap<SharedOutcome, Integer>();
    var members = new ArrayList<PackedMember>(runs.size());
    for (ReadMembers.Run run : runs) {
      var outcome =
          new SharedOutcome(
              run.expired(),
              run.warnings(),
              withPeaks(run.results(), Map.of()),
              run.setAside(),
              run.failures());
      int place = places.computeIfAbsent(outcome, _ -> places.size());
      Map<Integer, Long> peaks = run.results() == null ? Map.of() : run.results().peaks();
      members.add(new PackedMember(run.name(), run.events(), run.tags(), peaks, place));
    }
    return new PackedMembers(
        List.copyOf(places.keySet()), members, runs.stream().map(ReadMembers.Run::hash).toList());
  }

  List<ReadMembers.Run> unpacked() {
    return IntStream.range(0, members.size()).mapToObj(this::unpacked).toList();
  }

  private ReadMembers.Run unpacked(int at) {
    PackedMember member = members.get(at);
    SharedOutcome its = outcomes.get(member.outcome);
    return new ReadMembers.Run(
        member.name,
        member.events,
        its.expired,
        member.tags,
        its.warnings,
        withPeaks(its.results, member.peaks),
        its.setAside,
        its.failures,
        hashes == null ? RunSamples.UNKNOWN : hashes.get(at));
  }

  private static Results withPeaks(Results results, Map<Integer, Long> peaks) {
    return results == null || results.peaks().isEmpty() && peaks.isEmpty()
        ? results
        : results.withPeaks(peaks);
  }
}
