package io.cutcheck.cluster.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.zookeeper.ServerHistory.Mark;
import io.cutcheck.cluster.zookeeper.ServerStatus.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What each server does, given all disks. A disk is written as a letter for each epoch: the mark of
 * its leader, a capital if that may be uncommitted, or a dot for none. After it come ! if it is
 * known to be current, * if it serves, 1 if it ran alone, @ if it is from other addresses, and ? if
 * its server is of an earlier version. 0 is blank, and - is silent. Later letters were elected
 * earlier.
 */
class EnsembleSurveyTest {
  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource({
    "old and blank disks,           abc a 0,          go go go",
    "a leader died as it marked,    aB a.c -,         go go -",
    "an upgrade,                    ..a .. ...?,      go go go",
    "an upgrade under way,          ..a* ...?* ..,    go go go",
    "from before a rebuild,         a a xyz,          go go aside",
    "the same but behind,           abc abc x,        go go aside",
    "the same from before marks,    a a ...,          go go aside",
    "the same among old versions,   .?* .?* ...,      go go aside",
    "an epoch used twice,           ab ab ax,         go go aside",
    "an abandoned branch,           ab ab a.yz,       go go aside",
    "cut off and still running,     ab* ab* ax!,      go go aside",
    "one against one,               ab - ax,          wait - wait",
    "a blank disk takes no side,    ab 0 ax,          wait wait wait",
    "nor one from before the fork,  ab a ax,          wait wait wait",
    "the live one of two,           ab! 0 axy,        go go wait",
    "two old against a live one,    a! xy xy,         wait wait wait",
    "the same after its reboot,     a xy xy,          wait wait wait",
    "the same from before marks,    a ... ...,        wait wait wait",
    "a clock alone decides nothing, a xy 0,           wait wait wait",
    "nor against a live majority,   a xy! xy,         aside go go",
    "ran alone,                     a a x!1,          go go aside",
    "ran alone before marks,        .. .. .!1,        go go aside",
    "ran alone and hears nobody,    - - x!1,          - - wait",
    "ran alone beside a blank one,  a 0 xy!1,         go go wait",
    "another cluster's,             a a xyz@,         go go aside",
    "the same from before marks,    .. .. .@,         go go aside",
    "two of five,                   a a a xy xy,      go go go aside aside",
    "three histories,               a a x x p,        wait wait wait wait wait"
  })
  void eachServerKnowsWhatToDo(String name, String disks, String expected) {
    String[] words = disks.split(" ");
    List<ServerAddress> servers =
        IntStream.range(0, words.length).mapToObj(k -> new ServerAddress("k" + k, 1)).toList();
    Ensemble founders = Ensemble.foundedBy(servers);
    Map<ServerAddress, ServerStatus> all = new HashMap<>();
    for (int k = 0; k < words.length; k++) {
      if (!words[k].equals("-")) {
        all.put(servers.get(k), disk(words[k], servers.get(k), founders));
      }
    }
    Stream<String> outcomes = servers.stream().map(server -> outcome(server, all, founders));
    assertThat(outcomes).as(name).containsExactly(expected.split(" "));
  }

  private static String outcome(
      ServerAddress self, Map<ServerAddress, ServerStatus> all, Ensemble founders) {
    Map<ServerAddress, ServerStatus> others = new HashMap<>(all);
    ServerStatus own = others.remove(self);
    if (own == null) {
      return "-";
    }
    EnsembleSurvey survey = new EnsembleSurvey(self, own, others, founders);
    return survey.mustGiveWay() ? "aside" : survey.obstacle().isPresent() ? "wait" : "go";
  }

  private static ServerStatus disk(String word, ServerAddress server, Ensemble founders) {
    if (word.equals("0")) {
      return ServerStatus.blank(Phase.WAITING, founders);
    }
    String epochs = word.replaceAll("[^a-zA-Z.]", "");
    List<Mark> marks = new ArrayList<>();
    for (int epoch = 1; epoch <= epochs.length(); epoch++) {
      char mark = epochs.charAt(epoch - 1);
      if (mark != '.') {
        long zxid = Character.isUpperCase(mark) ? 0 : ((long) epoch << 32) + 1;
        marks.add(new Mark(Character.toLowerCase(mark), zxid, timeOf(mark)));
      }
    }
    long position = ((long) epochs.length() << 32) + 9;
    Ensemble ensemble =
        word.contains("1")
            ? Ensemble.foundedBy(List.of(server))
            : word.contains("@")
                ? Ensemble.foundedBy(List.of(new ServerAddress("x", 1), new ServerAddress("y", 1)))
                : founders;
    return new ServerStatus(
        word.contains("*") ? Phase.FOLLOWING : Phase.WAITING,
        position,
        epochs.length(),
        ensemble,
        ensemble,
        0,
        word.contains("?") ? null : new ServerHistory(marks, position),
        word.contains("!") || word.contains("*"));
  }

  private static long timeOf(char mark) {
    return 1000 - Character.toLowerCase(mark);
  }
}
