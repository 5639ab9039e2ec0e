package io.cutcheck.cluster;

import io.cutcheck.cluster.checking.JobServices;
import io.cutcheck.cluster.common.Clock;
import io.cutcheck.cluster.coordination.Coordination;
import io.cutcheck.cluster.keeper.CatalogService;
import io.cutcheck.cluster.scheduling.WorkClass;
import io.cutcheck.cluster.security.Credentials;
import io.cutcheck.cluster.store.RunStore;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import java.time.Duration;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The metrics that are read off a node's state. Events are counted where they happen. */
record Gauges(MeterRegistry metrics) {
  void watch(
      BooleanSupplier ready,
      Coordination coordination,
      CatalogService log,
      RunStore store,
      JobServices jobs) {
    new JvmMemoryMetrics().bindTo(metrics);
    new ProcessorMetrics().bindTo(metrics);
    add("ready", "1 while /readyz says 200", () -> ready.getAsBoolean() ? 1 : 0);
    add(
        "leader",
        "1 while this node leads the ZooKeeper servers",
        () -> coordination.leadsEnsemble() ? 1 : 0);
    add(
        "catalog.leader",
        "1 while this node writes the catalog's blocks",
        () -> log.status().leading() ? 1 : 0);
    add(
        "catalog.position",
        "the last block of the catalog that this node has heard of",
        () -> log.status().position());
    add(
        "catalog.under.replicated",
        "1 while the catalog's archive lacks a copy",
        () -> log.status().underReplicated() ? 1 : 0);
    add(
        "catalog.stopped",
        "1 while the cluster waits for `cluster rebuild`",
        () -> log.status().stopped() ? 1 : 0);
    add(
        "store.displaced",
        "1 once another cluster's rebuild has taken over the bucket",
        () -> log.status().displaced() ? 1 : 0);
    add("warm", "1 once this node has warmed up", () -> jobs.warmUp().isDone() ? 1 : 0);
    add("members", "nodes in the cluster", () -> coordination.members().list().size());
    add(
        "zookeeper.servers",
        "embedded ZooKeeper servers that the cluster should have",
        () -> coordination.configuredServers().size());
    add(
        "zookeeper.servers.down",
        "those of them whose node is not a member",
        coordination::serversDown);
    add(
        "store.set.aside",
        "runs whose files are here, and which the catalog does not name",
        () -> store.status().setAside());
    add(
        "store.unreachable",
        "1 while the object store fails this node's requests",
        () -> store.status().unreachable() ? 1 : 0);

    add("jobs.open", "this node's checks, waiting or running", jobs.dispatcher()::jobs);
    add(
        "backlog.jobs",
        "the cluster's checks, waiting or running; only its leader counts them",
        jobs.queue()::backlog);
    add(
        "workers",
        "the workers that call for jobs; only the leader counts them",
        () -> jobs.queue().leads() ? jobs.queue().workers() : 0);
    add("work.waiting", "work that waits to be admitted", () -> jobs.scheduler().load().waiting());
    add("work.running", "work that has been admitted", () -> jobs.scheduler().load().running());
    add(
        "memory.free.bytes",
        "heap not promised to work",
        () -> jobs.scheduler().load().memoryFree());
    for (WorkClass workClass : WorkClass.values()) {
      FunctionCounter.builder(
              "cutcheck.work.seconds",
              jobs.scheduler(),
              scheduler -> scheduler.timeUsedBy(workClass).toMillis() / 1e3)
          .tag("class", workClass.name().toLowerCase(Locale.ROOT))
          .description("the time for which each class of work has had a core")
          .register(metrics);
    }
    add("store.runs", "runs with files on this disk", () -> store.status().runs());
    add("store.bytes", "the size of those files", () -> store.status().bytes());
    add("store.free.bytes", "room for new runs", store.scratch()::freeBytes);
    add(
        "store.under.replicated",
        "runs that may lack a copy",
        () -> store.status().underReplicated().size());
    FunctionCounter.builder("cutcheck.store.damaged", store, it -> it.status().damaged())
        .description("bad copies found since the start")
        .register(metrics);
  }

  void watch(Credentials credentials) {
    add(
        "certificate.expiry.seconds",
        "until this node's certificate runs out",
        () -> Duration.between(Clock.SYSTEM.now(), credentials.expiry()).toSeconds());
  }

  private void add(String name, String description, Supplier<Number> value) {
    Gauge.builder("cutcheck." + name, value).description(description).register(metrics);
  }
}
