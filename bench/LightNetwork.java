import module java.base;

import io.cutcheck.cluster.peer.HttpJson;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Membership;
import io.cutcheck.cluster.peer.PeerEndpoint;
import io.cutcheck.cluster.peer.Transport;

/**
 * Carries calls between {@link LightNode}s in memory, since one process can't shake hands for a
 * thousand machines. Calls to keepers take the real way, and are counted.
 */
final class LightNetwork {
  private static final Pattern TYPE = Pattern.compile("\"type\":\"[a-z.]*([^\"]*)");

  final Map<String, LongAdder> toKeepers = new ConcurrentHashMap<>();
  private final Map<String, List<PeerEndpoint>> nodes = new ConcurrentHashMap<>();
  private final Map<String, Pattern> patterns = new ConcurrentHashMap<>();

  private final Queue<Runnable> listeners = new ConcurrentLinkedQueue<>();
  private volatile List<Member> members;

  private record Request(Matcher path, byte[] body) implements PeerEndpoint.Request {
    @Override
    public String name(String key) {
      return path.group(key);
    }

    @Override
    public long number(String key, long otherwise) {
      Matcher value = Pattern.compile("[?&]" + key + "=(\\d+)").matcher(path.group());
      return value.find() ? Long.parseLong(value.group(1)) : otherwise;
    }

    @Override
    public <T> T json(Class<T> type, int mostBytes) throws IOException {
      return HttpJson.MAPPER.readValue(body, type);
    }

  }

  void serve(String node, List<PeerEndpoint> endpoints) {
    nodes.put(node, endpoints);
  }

  /** Each node keeps its own list, but all go by a common copy that changes only every 5 s. */
  synchronized Membership membersFor(Membership own) {
    if (members == null) {
      members = own.list();
      Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(() -> share(own.list()), 1, 5, TimeUnit.SECONDS);
    }
    return new Membership() {
      @Override
      public Member self() {
        return own.self();
      }

      @Override
      public List<Member> list() {
        return members;
      }

      @Override
      public void onChange(Runnable listener) {
        listeners.add(listener);
      }

      @Override
      public boolean leadsEnsemble() {
        return false;
      }
    };
  }

  private void share(List<Member> now) {
    if (!now.equals(members)) {
      members = now;
      listeners.forEach(Runnable::run);
    }
  }

  Transport beside(Transport real) {
    return new Transport() {
      @Override
      public <T> T exchange(Member peer, String path, byte[] body, Duration silence, BodyReader<T> reader) throws IOException {
        if (nodes.get(peer.id()) instanceof List<PeerEndpoint> endpoints) {
          return reader.read(new ByteArrayInputStream(answer(endpoints, path, body)));
        }
        Matcher type = TYPE.matcher(body == null ? "" : new String(body, 0, Math.min(body.length, 300)));
        toKeepers.computeIfAbsent(type.find() ? type.group(1) : path.replaceFirst("/reminder.*", ""), _ -> new LongAdder()).increment();
        return real.exchange(peer, path, body, silence, reader);
      }
    };
  }

  private byte[] answer(List<PeerEndpoint> endpoints, String path, byte[] body) throws IOException {
    for (PeerEndpoint endpoint : endpoints.reversed()) {
      Matcher match = patterns.computeIfAbsent(endpoint.pattern(), LightNetwork::compile).matcher(path);
      if (match.matches()) {
        try {
          return switch (endpoint.handler().handle(new Request(match, body))) {
            case null -> new byte[0];
            case byte[] bytes -> bytes;
            case PeerEndpoint.Download download -> Files.readAllBytes(download.file());
            case Object value -> HttpJson.MAPPER.writeValueAsBytes(value);
          };
        } catch (IOException | InterruptedException e) {
          throw new Transport.ErrorReply(e.getMessage());
        }
      }
    }
    throw new Transport.ErrorReply("a light node has no " + path);
  }

  private static Pattern compile(String pattern) {
    return Pattern.compile(pattern.replaceAll("\\{(\\w+)}", "(?<$1>[^/?]+)") + "(\\?.*)?");
  }
}
