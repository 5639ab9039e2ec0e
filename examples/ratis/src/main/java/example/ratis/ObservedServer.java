package example.ratis;

import io.cutcheck.log.ProcessLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.storage.RaftStorage.StartupOption;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * One Ratis server from its start to its crash, and all the logging for it: each message and each
 * applied command is an event, which also has the server's state at that time.
 */
final class ObservedServer {
  private final ProcessLog log;
  private final RaftServer server;
  private final RaftGroup group;
  private RaftStateSampler sampler;
  private boolean up;
  private boolean hasApplied;

  ObservedServer(ProcessLog log, Path disk, RaftGroup group, FaultyNetwork network)
      throws IOException {
    this.log = log;
    this.group = group;
    Parameters parameters = new Parameters();
    parameters.put(LoggedRpc.CALLER, this, ObservedServer.class);
    parameters.put(LoggedRpc.NETWORK, network, FaultyNetwork.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftPeerId.valueOf(log.name()))
            .setGroup(group)
            .setOption(Files.exists(disk) ? StartupOption.RECOVER : StartupOption.FORMAT)
            .setProperties(properties(disk))
            .setParameters(parameters)
            .setStateMachine(new CommandRecorder())
            .build();
  }

  private static RaftProperties properties(Path disk) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new LoggedRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(disk.toFile()));
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
    // By default a leader that lost its majority stays out of elections for 10 s.
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, TimeDuration.valueOf(300, TimeUnit.MILLISECONDS));
    return properties;
  }

  String name() {
    return log.name();
  }

  RaftServer ratis() {
    return server;
  }

  synchronized boolean hasApplied() {
    return hasApplied;
  }

  synchronized void start() throws IOException {
    server.start();
    sampler = new RaftStateSampler(server.getDivision(group.getGroupId()));
    up = true;
    log.event("start").setAll(sampler.sample()).log();
  }

  /** Logs a send, and returns the message's id. */
  synchronized String send(String to, Map<String, ?> fields) throws IOException {
    Map<String, Object> state = state();
    return log.event().setAll(state).send(to, fields);
  }

  synchronized void receive(String id) throws IOException {
    Map<String, Object> state = state();
    log.event().receive(id).setAll(state).log();
  }

  /** Nothing gets out once the crash is logged. Ratis still closes its files in good order. */
  void crash() throws IOException {
    synchronized (this) {
      if (!up) {
        return;
      }
      up = false;
      log.crash("term", "log_term", "log_hash");
    }
    server.close();
  }

  private Map<String, Object> state() throws IOException {
    if (!up) {
      throw new IOException(name() + " is down");
    }
    return sampler.sample();
  }

  private synchronized void applied(long index, String command) {
    hasApplied = true;
    if (up) {
      log.event("apply").put("applied", index, command).log();
    }
  }

  private final class CommandRecorder extends BaseStateMachine {
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
      LogEntryProto entry = transaction.getLogEntry();
      applied(entry.getIndex(), entry.getStateMachineLogEntry().getLogData().toStringUtf8());
      return super.applyTransaction(transaction);
    }

    /** Called for the entries that Ratis appends for itself. */
    @Override
    public void notifyTermIndexUpdated(long term, long index) {
      applied(index, "internal entry of term " + term);
      super.notifyTermIndexUpdated(term, index);
    }
  }
}
