package io.cutcheck.cluster.keeper.rpc;

import com.fasterxml.jackson.databind.JavaType;
import io.cutcheck.cluster.common.Unavailable;
import io.cutcheck.cluster.keeper.NotServing;
import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Peers;
import io.cutcheck.cluster.peer.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers and makes {@link LogCall}s. A node's calls to itself stay in the calling thread. */
public final class LogCalls {
  private static final int MOST_BYTES = 96 << 20;

  /** Whatever it throws reaches the caller as {@link NotServing}. */
  public interface Handler<Q, A> {
    A answer(Q question) throws IOException, InterruptedException;
  }

  private record Reply<A>(A answer, String refusal, NotServing.Kind kind) {}

  private final Peers peers;
  private final Map<LogCall<?, ?>, Handler<Object, ?>> handlers = new ConcurrentHashMap<>();
  private final List<PeerEndpoint> endpoints = new ArrayList<>();

  public LogCalls(Peers peers) {
    this.peers = peers;
  }

  public <Q, A> void serve(LogCall<Q, A> call, Handler<Q, A> handler) {
    handlers.put(call, question -> handler.answer(call.question().cast(question)));
    endpoints.add(
        PeerEndpoint.post(
            call.path(),
            request -> {
              Q question = request.json(call.question(), MOST_BYTES);
              try {
                return new Reply<>(callSelf(call, question), null, null);
              } catch (NotServing refusal) {
                return new Reply<A>(null, refusal.getMessage(), refusal.kind());
              }
            }));
  }

  public List<PeerEndpoint> endpoints() {
    return List.copyOf(endpoints);
  }

  /**
   * @throws NotServing if the node has answered so. Any other failure is one of the way to it
   */
  public <Q, A> A call(String node, LogCall<Q, A> call, Q question)
      throws IOException, InterruptedException {
    if (peers.isSelf(node)) {
      return callSelf(call, question);
    }
    Member peer = peers.find(node).orElseThrow(() -> new Unavailable(node + " is no member"));
    JavaType type =
        HttpJson.MAPPER.getTypeFactory().constructParametricType(Reply.class, call.answer());
    byte[] body = HttpJson.MAPPER.writeValueAsBytes(question);
    Transport.BodyReader<Reply<A>> reader = in -> HttpJson.MAPPER.readValue(in, type);
    boolean anyKeeperWillDo = LogCall.EXECUTE.equals(call) || LogCall.READ.equals(call);
    Reply<A> reply =
        anyKeeperWillDo && !peers.isLarge()
            ? peers.callUnlessSilent(peer, call.path(), body, call.silence(), reader)
            : peers.call(peer, call.path(), body, call.silence(), reader);
    if (reply.refusal() != null) {
      throw new NotServing(reply.kind(), reply.refusal());
    }
    return reply.answer();
  }

  private <Q, A> A callSelf(LogCall<Q, A> call, Q question)
      throws NotServing, InterruptedException {
    try {
      return call.answer().cast(handlers.get(call).answer(question));
    } catch (IOException e) {
      throw NotServing.of(e);
    }
  }
}
