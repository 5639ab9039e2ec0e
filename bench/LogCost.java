import io.cutcheck.log.ProcessLog;
import io.cutcheck.log.RunLog;

/** Prints the nanoseconds that cutcheck-log takes for an event. See bench/README.md. */
static final int EVENTS = 500_000;

void main() throws Exception {
  for (int round = 0; round < 2; round++) {
    StringBuilder line = new StringBuilder(round == 0 ? "warm-up:" : "ns an event:");
    line.append(" set ").append(time(1, (log, n) -> log.set("n", n)));
    line.append(", unchanged ").append(time(1, (log, _) -> log.set("n", 1)));
    line.append(", map key ").append(time(1, (log, n) -> log.event().put("m", n % 999, n).log()));
    line.append(", receive+set+send ").append(time(1, (log, n) -> relay(log, n)));
    line.append(", set from 4 threads ").append(time(4, (log, _) -> log.event().add("n", 1).log()));
    IO.println(line);
  }
}

void relay(ProcessLog log, int n) {
  log.event().receive("peer#" + n).set("term", n).send("peer", Map.of("kind", "append", "term", n));
}

long time(int threads, ObjIntConsumer<ProcessLog> event) throws Exception {
  Path folder = Files.createTempDirectory("log-cost");
  try (RunLog run = RunLog.create(folder)) {
    ProcessLog log = run.process("a");
    long start = System.nanoTime();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int thread = 0; thread < threads; thread++) {
        pool.execute(() -> IntStream.range(0, EVENTS / threads).forEach(n -> event.accept(log, n)));
      }
    }
    return (System.nanoTime() - start) / EVENTS;
  } finally {
    for (File file : folder.toFile().listFiles()) {
      Files.delete(file.toPath());
    }
    Files.delete(folder);
  }
}
