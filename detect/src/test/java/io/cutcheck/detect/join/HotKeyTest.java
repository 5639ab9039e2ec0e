package io.cutcheck.detect.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.detect.join.column.RunIndexes;
import io.cutcheck.detect.join.scan.JoinResult;
import io.cutcheck.detect.order.EventOrder;
import io.cutcheck.query.Queries;
import io.cutcheck.query.meter.Meter;
import io.cutcheck.query.meter.SafePoint;
import io.cutcheck.trace.RunSource;
import io.cutcheck.trace.Trace;
import io.cutcheck.trace.Traces;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One key takes half of all writes. Each question must still cost steps in proportion to the run,
 * and must find the one write that breaks it.
 */
class HotKeyTest {
  private static final int WRITES = Integer.getInteger("writes", 2_000);
  private static final int GROUPS = 8;
  private static final int REPLICAS = 2;

  private static Trace small;
  private static Trace large;
  private static Trace broken;

  @BeforeAll
  static void makeRuns() throws Exception {
    small = run(WRITES, -1);
    large = run(4 * WRITES, -1);
    broken = run(WRITES, WRITES - 3 * GROUPS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "any(a.key == b.key and a.version > b.version and before(sender(a), sender(b)) for a in"
            + " sent if a.kind == 'write' for b in sent if b.kind == 'write')",
        "any(a.key == b.key and a.version > b.version + 5 for a in inflight for b in inflight)",
        "any(not any(w.key == a.key and w.version >= a.version for w in sent if w.kind == 'write')"
            + " for a in sent if a.kind == 'ack')",
        "ended and any(count(w.key == a.key for w in sent if w.kind == 'write') < 2 * a.version for"
            + " a in sent if a.kind == 'ack')",
        "ended and any(count(w.key == a.key and w.version <= a.version for w in sent if w.kind =="
            + " 'write') != 2 * a.version for a in sent if a.kind == 'write')",
        "any(sum(w.version for w in sent if w.kind == 'write' and w.key == a.key and w.version <"
            + " a.version) != a.version * (a.version - 1) for a in sent if a.kind == 'write')",
        "any(p.version[k] > q.version[k] + 5 for p, q in pairs(procs) for k in q.version)",
        "any(p.version[k] < s.version[k] for p in procs for k in p.version for s in history(p))",
        "any(count(p.version[m.key] >= m.version for p in procs) < 2 for m in received if m.kind =="
            + " 'ack')",
        "any(m.version < p.version[m.key] - 5 for m in inflight for p in procs)"
      })
  void costsInProportionAndFindsTheBrokenWrite(String predicate) {
    Meter few = Meter.unlimited();
    assertThat(solve(predicate, small, few)).isInstanceOf(JoinResult.NoMatch.class);
    Meter atMostSixTimes = Meter.of(6 * few.used(), SafePoint.ON_INTERRUPT);
    assertThat(solve(predicate, large, atMostSixTimes)).isInstanceOf(JoinResult.NoMatch.class);
    assertThat(solve(predicate, broken, Meter.unlimited())).isInstanceOf(JoinResult.Match.class);
  }

  private static JoinResult solve(String predicate, Trace trace, Meter meter) {
    var parsed = Queries.parse("possibly " + predicate.replace('\'', '"')).predicate();
    return new JoinSolver(EventOrder.of(trace), new RunIndexes(trace))
        .solve(JoinQuery.of(parsed, trace).orElseThrow(), meter);
  }

  /**
   * Each group's leader writes a key to its replicas, and waits for their acknowledgements. The
   * broken write has too low a version, and is acknowledged with one that is too high.
   */
  private static Trace run(int writes, int brokenWrite) throws Exception {
    Map<String, StringBuilder> logs = new HashMap<>();
    Map<Integer, Integer> versions = new HashMap<>();
    Random random = new Random(1);
    for (int write = 0; write < writes; write++) {
      int key = write % 2 == 0 ? 0 : random.nextInt(writes / 4);
      int version = versions.merge(key, 1, Integer::sum);
      int written = write == brokenWrite ? version - 10 : version;
      int acknowledged = write == brokenWrite ? version + writes : version;
      String leader = "g" + key % GROUPS;
      String set = "'set':{'version':{'%d':%d}}".formatted(key, written);
      log(logs, leader, set);
      for (int replica = 0; replica < REPLICAS; replica++) {
        String name = leader + "-" + replica;
        String id = write + "-" + replica;
        log(logs, leader, send("w" + id, name, "write", key, written));
        log(logs, name, "'recv':['w%s'],%s".formatted(id, set));
        log(logs, name, send("a" + id, leader, "ack", key, acknowledged));
      }
      log(logs, leader, "'recv':['a%d-0','a%d-1']".formatted(write, write));
    }
    Map<String, byte[]> files = new HashMap<>();
    logs.forEach(
        (name, log) -> files.put(name + ".jsonl", log.toString().getBytes(StandardCharsets.UTF_8)));
    return Traces.read(RunSource.ofFiles("run", files));
  }

  private static String send(String id, String to, String kind, int key, int version) {
    return "'send':[{'id':'%s','to':'%s','data':{'kind':'%s','key':%d,'version':%d}}]"
        .formatted(id, to, kind, key, version);
  }

  private static void log(Map<String, StringBuilder> logs, String process, String event) {
    logs.computeIfAbsent(process, _ -> new StringBuilder())
        .append(("{" + event + "}\n").replace('\'', '"'));
  }
}
