package example;

import io.cutcheck.log.ProcessLog;
import io.cutcheck.log.RunLog;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/** A server that grants a lease to each client in turn. Each client runs on its own thread. */
public final class LeaseService {
  private final RunLog run;
  private final boolean waitsForRelease;
  private final BlockingQueue<String> releases = new LinkedBlockingQueue<>();

  /** A server that does not wait for a release assumes that a client is done after 100 ms. */
  public LeaseService(RunLog run, boolean waitsForRelease) {
    this.run = run;
    this.waitsForRelease = waitsForRelease;
  }

  public void serve(List<String> clients) throws InterruptedException {
    ProcessLog log = run.process("server");
    CompletableFuture<Void> allDone = CompletableFuture.completedFuture(null);
    for (String client : clients) {
      String grant = log.send(client);
      allDone =
          CompletableFuture.allOf(allDone, CompletableFuture.runAsync(() -> use(client, grant)));
      if (waitsForRelease) {
        log.receive(releases.take());
      } else {
        Thread.sleep(100);
      }
    }
    allDone.join();
  }

  private void use(String client, String grant) {
    ProcessLog log = run.process(client);
    log.event().receive(grant).set("holds_lease", true).log();
    releases.add(log.event().set("holds_lease", false).send("server"));
  }
}
