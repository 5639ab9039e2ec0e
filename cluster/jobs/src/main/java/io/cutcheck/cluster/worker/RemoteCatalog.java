package io.cutcheck.cluster.worker;

import io.cutcheck.cluster.catalog.Answer;
import io.cutcheck.cluster.catalog.Catalog;
import io.cutcheck.cluster.catalog.CatalogCodec;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Envelope;
import io.cutcheck.cluster.catalog.Key;
import io.cutcheck.cluster.catalog.Query;
import io.cutcheck.cluster.catalog.Request;
import io.cutcheck.cluster.catalog.job.JobRequest;
import io.cutcheck.cluster.common.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The catalog as a worker may call it: only with a {@link JobRequest} about one of its jobs. */
record RemoteCatalog(NodeLink nodes, Passes passes) implements Catalog {
  private static final Duration SILENCE = Duration.ofSeconds(10);

  @Override
  public <R> R execute(Command<R> command) throws Unavailable {
    return send(command);
  }

  @Override
  public <R> R read(Query<R> query) throws Unavailable {
    return send(query);
  }

  @Override
  public <R> R readRecent(Query<R> query) throws Unavailable {
    return send(query);
  }

  private <R> R send(Request<R> request) throws Unavailable {
    if (!(request instanceof JobRequest ofJob)) {
      throw forbidden();
    }
    byte[] body = CatalogCodec.write(Envelope.of(request));
    var call = new NodeLink.Request(WorkApi.CATALOG, passes.of(ofJob).text(), body, SILENCE);
    try {
      return nodes
          .callAny(List.of(), call, in -> CatalogCodec.MAPPER.readValue(in, Answer.class))
          .to(request);
    } catch (IOException e) {
      throw new Unavailable(e.getMessage(), e);
    }
  }

  @Override
  public long barrier() {
    throw forbidden();
  }

  @Override
  public long position() {
    throw forbidden();
  }

  @Override
  public Watch watch(Key prefix, Runnable listener) {
    throw forbidden();
  }

  private static IllegalStateException forbidden() {
    return new IllegalStateException("a worker may ask the catalog only about its own jobs");
  }
}
