package example.ratis;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Plugs {@link LoggedRpc} into Ratis, which loads a transport by its class name. */
public final class LoggedRpcType implements RpcType {
  @Override
  public String name() {
    return getClass().getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return new ServerFactory() {
      @Override
      public RpcType getRpcType() {
        return LoggedRpcType.this;
      }

      @Override
      public RaftServerRpc newRaftServerRpc(RaftServer server) {
        return new LoggedRpc(
            parameters.get(LoggedRpc.CALLER, ObservedServer.class),
            parameters.get(LoggedRpc.NETWORK, FaultyNetwork.class));
      }
    };
  }
}
