package io.cutcheck.testkit;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Densely linked runs, on which no rule bounds a count. */
public final class GossipRuns {
  /** A count whose peak takes the windows. */
  public static final String LAGGING =
      "count(any(q.x > p.x + 900 and q.y < p.y for q in procs) for p in procs)";

  private GossipRuns() {}

  /** Each event sets two variables, takes its mail, and writes to somebody. */
  public static RandomRun of(int processes, int events) {
    var random = new Random(1);
    Map<String, String> logs = new TreeMap<>();
    Map<Integer, String> mail = new TreeMap<>();
    for (int event = 0; event < events; event++) {
      int process = event % processes;
      int to = (process + 1 + random.nextInt(processes - 1)) % processes;
      String line =
          "{\"recv\":[%s],\"set\":{\"x\":%s,\"y\":%s},\"send\":[{\"id\":\"m%s\",\"to\":\"n%s\"}]}\n"
              .formatted(
                  mail.getOrDefault(process, ""),
                  random.nextInt(1000),
                  random.nextInt(1000),
                  event,
                  to);
      mail.remove(process);
      mail.merge(to, "\"m" + event + "\"", (some, more) -> some + "," + more);
      logs.merge("n" + process + ".jsonl", line, String::concat);
    }
    return new RandomRun("gossip", logs);
  }
}
