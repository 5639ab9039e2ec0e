package example.ratis;

import io.cutcheck.log.ProcessLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;

/** Writes numbered commands, and logs the index at which each was acknowledged. */
final class WritingClient {
  private static final int MOST_ATTEMPTS = 3_000;

  private final ProcessLog log;
  private final FaultyNetwork network;
  private final RaftGroupId group;
  private final ClientId id = ClientId.randomId();
  private long calls;

  WritingClient(ProcessLog log, FaultyNetwork network, RaftGroupId group) {
    this.log = log;
    this.network = network;
    this.group = group;
  }

  /** Tries the servers in turn until so many writes are acknowledged. Returns the last leader. */
  String write(int count, List<String> servers) throws InterruptedException {
    int acknowledged = 0;
    int turn = 0;
    for (int attempt = 0; attempt < MOST_ATTEMPTS; attempt++) {
      String server = servers.get(turn % servers.size());
      if (!tryWrite(network.server(server))) {
        turn++;
        Thread.sleep(20);
      } else if (++acknowledged == count) {
        return server;
      }
    }
    throw new IllegalStateException("none of " + servers + " takes writes");
  }

  private boolean tryWrite(ObservedServer server) throws InterruptedException {
    String command = "write " + ++calls;
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(id)
            .setServerId(server.ratis().getId())
            .setGroupId(group)
            .setCallId(calls)
            .setMessage(Message.valueOf(command))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      server.receive(log.send(server.name(), Map.of("kind", "write")));
      RaftClientReply reply =
          server.ratis().submitClientRequestAsync(request).get(500, TimeUnit.MILLISECONDS);
      if (reply.isSuccess()) {
        String answer = server.send(log.name(), Map.of("kind", "written"));
        log.event().receive(answer).put("acknowledged", reply.getLogIndex(), command).log();
      }
      return reply.isSuccess();
    } catch (IOException | ExecutionException | TimeoutException e) {
      return false;
    }
  }
}
