package example.ratis;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Reads a server's Raft state through Ratis's public interfaces. The server goes on meanwhile, so a
 * sample is taken again if its term or role changed while it was being read.
 */
final class RaftStateSampler {
  private final RaftServer.Division server;
  private final Map<TermIndex, Integer> entryHashes = new HashMap<>();

  RaftStateSampler(RaftServer.Division server) {
    this.server = server;
  }

  /** Returns the whole state. The log writes only what differs from the last sample. */
  Map<String, Object> sample() throws IOException {
    while (true) {
      long term = server.getInfo().getCurrentTerm();
      boolean leader = server.getInfo().isLeader();
      Map<String, Object> state = new HashMap<>(Map.of("term", term, "leader", leader));
      // Before the entries, so that it never counts one that was replaced in between.
      state.put("commit", server.getRaftLog().getLastCommittedIndex());
      if (addEntries(state)
          && leader == server.getInfo().isLeader()
          && term == server.getInfo().getCurrentTerm()) {
        return state;
      }
    }
  }

  /** Returns false if an entry was truncated while it was being read. */
  private boolean addEntries(Map<String, Object> state) throws IOException {
    RaftLog log = server.getRaftLog();
    LogEntryHeader[] headers = log.getEntries(0, Long.MAX_VALUE);
    Map<Long, Long> terms = new HashMap<>();
    Map<Long, Long> hashes = new HashMap<>();
    long prefixHash = 1;
    for (LogEntryHeader header : Objects.requireNonNullElse(headers, new LogEntryHeader[0])) {
      if (!entryHashes.containsKey(header.getTermIndex())) {
        LogEntryProto entry = log.get(header.getIndex());
        if (entry == null || entry.getTerm() != header.getTerm()) {
          return false;
        }
        entryHashes.put(header.getTermIndex(), entry.toByteString().hashCode());
      }
      prefixHash = prefixHash * 1_000_003 + entryHashes.get(header.getTermIndex());
      terms.put(header.getIndex(), header.getTerm());
      hashes.put(header.getIndex(), prefixHash);
    }
    state.put("log_term", terms);
    state.put("log_hash", hashes);
    return true;
  }
}
