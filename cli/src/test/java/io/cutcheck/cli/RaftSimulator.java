package io.cutcheck.cli;

import static io.cutcheck.cli.Simulation.fields;

import io.cutcheck.cli.RaftHistory.LogItem;
import io.cutcheck.cli.RaftHistory.ReplicaState;
import io.cutcheck.cli.Simulation.Step;
import io.cutcheck.query.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** A model of three Raft replicas with lost messages, restarts, compaction and InstallSnapshot. */
final class RaftSimulator {
  enum ReplicaBug {
    NONE,
    VOTES_TWICE,
    FORGETS_VOTE,
    FORGETS_TERM,
    FORGETS_LOG,
    VOTES_FOR_ANY_LOG,
    COMMITS_ALONE,
    OBEYS_OLD_LEADER,
    SKIPS_CONSISTENCY_CHECK,
    CORRUPTS_SNAPSHOT,
    LEADER_TRUNCATES,
    COMMITS_BEYOND_LOG,
    OVERWRITES_UNAPPLIED,
    LOGS_NO_TERMS,
    TRUSTS_HEARTBEAT,
    TRUSTS_HEARTBEAT_BEYOND_LOG,
    TRUSTS_HEARTBEAT_AND_COMPACTS
  }

  private static final class Member {
    private final String name;
    private String role = "follower";
    private int term;
    private String vote = "";
    private List<LogItem> log = List.of();
    private int snapshot;
    private int commit;
    private int claimedCommit;
    private int corruption;
    private int mostLogged;

    Member(String name) {
      this.name = name;
    }

    ReplicaState state() {
      int machine = log.subList(0, commit).hashCode() + corruption;
      return new ReplicaState(name, role.equals("leader"), term, vote, log, commit, machine);
    }
  }

  private final Simulation simulation;
  private final ReplicaBug bug;
  private final List<Member> members =
      List.of(new Member("n1"), new Member("n2"), new Member("n3"));
  private final RaftHistory history = new RaftHistory();
  private Set<Member> cutOff = Set.of();
  private int losses;
  private boolean stormy;
  private int commands;

  RaftSimulator(Simulation simulation, ReplicaBug bug) {
    this.simulation = simulation;
    this.bug = bug;
  }

  List<Truth> play() {
    members.forEach(
        it ->
            simulation.init(
                it.name, "role", it.role, "term", 0, "voted_for", "", "commit", 0, "applied", 0));
    Member first = members.getFirst();
    finish(first, step -> campaign(first, step));
    if (trustsHeartbeats() && simulation.chance(50)) {
      depose(first);
      return history.truths(true);
    }
    stormy = simulation.chance(50);
    losses = simulation.oneOf(List.of(10, 40));
    for (int left = simulation.oneOf(List.of(0, 4, 40, 40, 40)); left > 0; left--) {
      Member one = simulation.oneOf(members);
      simulation.after(
          simulation.below(stormy ? 4 : 2),
          () -> act(one, simulation.step(one.name), step -> wake(one, step)));
      if (simulation.chance(stormy ? 10 : 30)) {
        simulation.settle();
      }
    }
    simulation.settle();
    return history.truths(bug != ReplicaBug.LOGS_NO_TERMS);
  }

  private boolean trustsHeartbeats() {
    return bug.name().startsWith("TRUSTS_HEARTBEAT");
  }

  /** The leader is cut off with entries of its own, while the next applies several at once. */
  private void depose(Member old) {
    Member next = members.getLast();
    cutOff = Set.of(old);
    finish(old, _ -> propose(old, 1 + simulation.below(2)));
    finish(next, step -> campaign(next, step));
    finish(next, _ -> propose(next, 1 + simulation.below(4)));
    finish(next, step -> replicate(next, step));
    cutOff = Set.of();
    finish(next, step -> replicate(next, step));
    simulation.someOf(members).forEach(one -> finish(one, _ -> restart(one)));
  }

  private void finish(Member self, Consumer<Step> action) {
    act(self, simulation.step(self.name), action);
    simulation.settle();
  }

  private void propose(Member self, int count) {
    for (int left = count; left > 0; left--) {
      self.log = Lists.concat(self.log, List.of(new LogItem(self.term, 1009 * ++commands)));
    }
  }

  private void wake(Member self, Step step) {
    if (simulation.chance(stormy ? 35 : 10)) {
      restart(self);
    } else if (self.snapshot < self.commit && simulation.chance(40)) {
      self.snapshot = self.commit - simulation.below(self.commit - self.snapshot);
    } else if (self.role.equals("leader")) {
      if (bug == ReplicaBug.LEADER_TRUNCATES && self.commit < self.log.size()) {
        self.log = self.log.subList(0, self.commit);
      } else {
        propose(self, trustsHeartbeats() ? 1 + simulation.below(2) : 1);
      }
      replicate(self, step);
    } else if (bug == ReplicaBug.OVERWRITES_UNAPPLIED && self.snapshot < self.commit) {
      // No other entry has this term, so the logs still match.
      self.log =
          Lists.concat(
              self.log.subList(0, self.commit - 1), List.of(new LogItem(1000 + ++commands, 0)));
    } else if (simulation.chance(stormy ? 70 : 50)) {
      campaign(self, step);
    }
  }

  private void restart(Member self) {
    self.role = "follower";
    self.commit = self.snapshot;
    self.corruption = bug == ReplicaBug.CORRUPTS_SNAPSHOT ? self.snapshot : 0;
    self.vote = bug == ReplicaBug.FORGETS_VOTE ? "" : self.vote;
    self.term = bug == ReplicaBug.FORGETS_TERM ? 0 : self.term;
    self.log = bug == ReplicaBug.FORGETS_LOG ? self.log.subList(0, self.snapshot) : self.log;
  }

  private void campaign(Member self, Step step) {
    self.role = "candidate";
    self.vote = self.name;
    int term = ++self.term;
    int recency = recency(self.log);
    for (Member voter : others(self)) {
      send(
          step,
          voter,
          term,
          asked -> {
            if (voter.term == term
                && (voter.vote.isEmpty() || bug == ReplicaBug.VOTES_TWICE)
                && (recency >= recency(voter.log) || bug == ReplicaBug.VOTES_FOR_ANY_LOG)) {
              voter.vote = self.name;
              send(
                  asked,
                  self,
                  term,
                  _ ->
                      self.role =
                          self.term == term && self.role.equals("candidate")
                              ? "leader"
                              : self.role);
            }
          });
    }
  }

  private void replicate(Member self, Step step) {
    ReplicaState leader = self.state();
    int snapshot = self.snapshot;
    for (Member follower : others(self)) {
      // It starts from its snapshot, or from as far as the follower's log may go.
      int after =
          simulation.chance(30)
              ? snapshot
              : Math.max(snapshot, Math.min(follower.log.size(), self.log.size() - 1));
      send(
          step,
          follower,
          leader.term(),
          got -> {
            if ((follower.term == leader.term() || bug == ReplicaBug.OBEYS_OLD_LEADER)
                && append(follower, leader, snapshot, after)) {
              send(got, self, leader.term(), _ -> commit(self, leader));
            }
          });
    }
    if (bug == ReplicaBug.COMMITS_ALONE) {
      commit(self, leader);
    }
  }

  private boolean append(Member self, ReplicaState leader, int snapshot, int after) {
    self.role = "follower";
    if (bug == ReplicaBug.COMMITS_BEYOND_LOG
        && self.snapshot < self.log.size()
        && self.log.size() < leader.commit()) {
      self.claimedCommit = leader.commit();
      history.addCommitBeyondLog();
      return false;
    }
    int reach = Math.min(leader.commit(), self.log.size());
    if (trustsHeartbeats() && reach > self.commit) {
      self.commit = reach;
      self.claimedCommit = bug == ReplicaBug.TRUSTS_HEARTBEAT_BEYOND_LOG ? leader.commit() : 0;
      self.snapshot = bug == ReplicaBug.TRUSTS_HEARTBEAT_AND_COMPACTS ? reach : self.snapshot;
      return false;
    }
    List<LogItem> theirs = leader.log();
    boolean matches = self.state().startsWith(theirs.subList(0, after));
    if (!matches && after == snapshot && snapshot > self.commit) {
      self.log = theirs;
      self.snapshot = snapshot;
      self.corruption = bug == ReplicaBug.CORRUPTS_SNAPSHOT ? 1 : 0;
    } else if (!matches && (bug != ReplicaBug.SKIPS_CONSISTENCY_CHECK || self.log.size() < after)) {
      return false;
    } else if (!self.state().startsWith(theirs) && self.commit < theirs.size()) {
      int kept = Math.max(after, self.commit);
      self.log = Lists.concat(self.log.subList(0, kept), theirs.subList(kept, theirs.size()));
    }
    self.commit = Math.max(self.commit, leader.commit());
    return true;
  }

  private static void commit(Member self, ReplicaState sent) {
    if (self.role.equals("leader")
        && self.term == sent.term()
        && self.state().startsWith(sent.log())
        && !sent.log().isEmpty()
        && sent.log().getLast().term() == self.term) {
      self.commit = Math.max(self.commit, sent.log().size());
    }
  }

  private void send(Step step, Member to, int term, Consumer<Step> handler) {
    step.send(
        to.name,
        fields(),
        simulation.chance(losses) || cutOff.contains(to),
        got -> {
          if (term > to.term) {
            to.term = term;
            to.vote = "";
            to.role = "follower";
          }
          act(to, got, handler);
        });
  }

  private void act(Member self, Step step, Consumer<Step> action) {
    action.accept(step);
    history.add(self.state());
    self.mostLogged = Math.max(self.mostLogged, self.log.size());
    Map<String, Object> terms = fields();
    Map<String, Object> hashes = fields();
    for (int index = 1; index <= self.mostLogged; index++) {
      boolean has = index > self.snapshot && index <= self.log.size();
      terms.putAll(fields(index, has ? self.log.get(index - 1).term() : null));
      hashes.putAll(fields(index, has ? self.log.subList(0, index).hashCode() : null));
    }
    int commit = Math.max(self.commit, self.claimedCommit);
    int applied = trustsHeartbeats() ? self.commit : commit;
    boolean lags = bug == ReplicaBug.OVERWRITES_UNAPPLIED && !self.state().leads();
    step.set("role", self.role, "term", self.term, "voted_for", self.vote)
        .set("log_hash", hashes, "commit", commit, "applied", lags ? self.snapshot : applied);
    if (bug != ReplicaBug.LOGS_NO_TERMS) {
      step.set("log_term", terms);
    }
    // The hash of an empty machine need not be logged from the start.
    if (step.time > 1) {
      // These must show in the logs, since no other replica need stop at the same index.
      boolean hidden =
          bug == ReplicaBug.COMMITS_BEYOND_LOG || bug == ReplicaBug.OVERWRITES_UNAPPLIED;
      step.set("state_hash", hidden ? 0 : self.state().machine());
    }
  }

  private static int recency(List<LogItem> log) {
    return log.isEmpty() ? 0 : 1000 * log.getLast().term() + log.size();
  }

  private List<Member> others(Member self) {
    return Lists.filter(members, it -> !it.equals(self));
  }
}
