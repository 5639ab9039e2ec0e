package io.cutcheck.cli;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** Raft's properties as the paper states them, on whole logs, which no snapshot shortens. */
final class RaftHistory {
  record LogItem(int term, int command) {}

  record ReplicaState(
      String name,
      boolean leads,
      int term,
      String vote,
      List<LogItem> log,
      int commit,
      int machine) {
    boolean startsWith(List<LogItem> prefix) {
      return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    List<LogItem> committed() {
      return log.subList(0, commit);
    }
  }

  private final Set<ReplicaState> states = new HashSet<>();
  private final Map<String, ReplicaState> latest = new HashMap<>();
  private boolean termFell;
  private boolean leaderRewrote;
  private boolean committedBeyondLog;

  void add(ReplicaState state) {
    ReplicaState before = latest.getOrDefault(state.name, state);
    termFell |= state.term < before.term;
    leaderRewrote |=
        before.leads && state.leads && before.term == state.term && !state.startsWith(before.log);
    latest.put(state.name, state);
    states.add(state);
  }

  void addCommitBeyondLog() {
    committedBeyondLog = true;
  }

  List<Truth> truths(boolean termsAreLogged) {
    boolean hasEntries = states.stream().anyMatch(it -> !it.log.isEmpty());
    if (!termsAreLogged) {
      return List.of(Truth.of(hasEntries, "raft_log*"));
    }
    boolean twoLeaders =
        anyPair((a, b) -> a.leads && b.leads && a.term == b.term && !a.name.equals(b.name));
    boolean twoVotes =
        anyPair(
            (a, b) ->
                a.name.equals(b.name)
                    && a.term == b.term
                    && !a.vote.isEmpty()
                    && !b.vote.isEmpty()
                    && !a.vote.equals(b.vote));
    boolean incomplete =
        anyPair((a, b) -> b.leads && b.term > a.term && !b.startsWith(a.committed()));
    boolean diverged =
        anyPair(
            (a, b) ->
                a.commit <= b.commit && !b.startsWith(a.committed())
                    || a.commit == b.commit && a.machine != b.machine);
    boolean broken =
        twoLeaders
            || twoVotes
            || termFell
            || leaderRewrote
            || committedBeyondLog
            || incomplete
            || diverged
            || anyPair(RaftHistory::mismatch);
    return List.of(
        Truth.of(twoLeaders, "raft_election_safety"),
        Truth.of(twoVotes, "raft_one_vote_a_term"),
        Truth.of(termFell, "raft_term_never_falls"),
        Truth.of(leaderRewrote, "raft_leader_append_only"),
        Truth.of(broken, "raft_*"),
        hasEntries
            ? Truth.of(
                broken,
                "cookbook/election_safety",
                "cookbook/leader_append_only",
                "cookbook/log_matching",
                "cookbook/leader_completeness",
                "cookbook/state_machine_safety",
                "cookbook/term_goes_back",
                "cookbook/votes_twice")
            : Truth.of(twoLeaders, "cookbook/election_safety"));
  }

  private static boolean mismatch(ReplicaState a, ReplicaState b) {
    int length = Math.min(a.log.size(), b.log.size());
    while (length > 0 && a.log.get(length - 1).term != b.log.get(length - 1).term) {
      length--;
    }
    return !b.startsWith(a.log.subList(0, length));
  }

  private boolean anyPair(BiPredicate<ReplicaState, ReplicaState> test) {
    return states.stream().anyMatch(a -> states.stream().anyMatch(b -> test.test(a, b)));
  }
}
