package example.ratis;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServerRpc;

/** A Ratis transport over the {@link FaultyNetwork}. It says which fields each message logs. */
final class LoggedRpc implements RaftServerRpc {
  static final String CALLER = "example.caller";
  static final String NETWORK = "example.network";

  private final ObservedServer caller;
  private final FaultyNetwork network;

  LoggedRpc(ObservedServer caller, FaultyNetwork network) {
    this.caller = caller;
    this.network = network;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    String kind = request.getPreVote() ? "pre-vote" : "vote";
    long term = request.getCandidateTerm();
    return network.call(
        caller,
        request.getServerRequest().getReplyId().toStringUtf8(),
        Map.of("kind", kind, "term", term),
        server -> server.requestVote(request),
        reply -> {
          String outcome = reply.getServerReply().getSuccess() ? " granted" : " refused";
          return Map.of("kind", kind + outcome, "term", term);
        });
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return network.call(
        caller,
        request.getServerRequest().getReplyId().toStringUtf8(),
        Map.of("kind", "append", "term", request.getLeaderTerm()),
        server -> server.appendEntries(request),
        reply -> Map.of("kind", "append reply", "term", reply.getTerm()));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    throw new IOException("this example takes no snapshots");
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("this example never transfers leadership");
  }

  @Override
  public RpcType getRpcType() {
    return new LoggedRpcType();
  }

  // The network has no addresses or connections, so the rest has nothing to do.

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return null;
  }

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {}

  @Override
  public void close() {}
}
