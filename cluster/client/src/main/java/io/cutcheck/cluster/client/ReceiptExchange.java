package io.cutcheck.cluster.client;

import io.cutcheck.cluster.common.ApiHeaders;
import io.cutcheck.cluster.common.Receipt;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Shows a cluster its receipts with every request, and keeps those that it gives. They go by the
 * cluster's id and not by its address, since any of its nodes may be asked next.
 */
final class ReceiptExchange {
  interface Transport {
    HttpResponse<byte[]> send(HttpRequest request) throws IOException, InterruptedException;
  }

  private final ReceiptStore store;

  /** The id of the one that has answered last. */
  private volatile Optional<String> cluster;

  ReceiptExchange(ReceiptStore store) {
    this.store = store;
    cluster = store.likeliestCluster();
  }

  /** The request is repeated if it turns out to have gone to a cluster without its receipts. */
  HttpResponse<byte[]> send(HttpRequest.Builder request, Transport transport)
      throws IOException, InterruptedException {
    Optional<String> expected = cluster;
    List<Receipt> shown = toShow(expected);
    HttpResponse<byte[]> answer = transport.send(showing(shown, request));
    Optional<String> named =
        answer.headers().firstValue(ApiHeaders.CLUSTER).filter(id -> id.matches("[0-9a-f]{16}"));
    if (named.isPresent() && !named.equals(expected)) {
      cluster = named;
      shown = toShow(named);
      answer = shown.isEmpty() ? answer : transport.send(showing(shown, request));
    }
    if (answer.headers().firstValue(ApiHeaders.RECEIPT).flatMap(Receipt::parse).orElse(null)
        instanceof Receipt given) {
      keep(given, shown);
    }
    return answer;
  }

  /** The highest of each term. There are several only if calls have overlapped an election. */
  private List<Receipt> toShow(Optional<String> clusterId) {
    Set<Receipt> held = clusterId.map(store::of).orElse(Set.of());
    return held.stream()
        .filter(it -> held.stream().noneMatch(other -> !other.equals(it) && other.covers(it)))
        .sorted(Comparator.comparingLong(Receipt::position).reversed())
        .limit(Receipt.MOST_A_CALL)
        .toList();
  }

  private static HttpRequest showing(List<Receipt> receipts, HttpRequest.Builder request) {
    String all = receipts.stream().map(Receipt::toString).collect(Collectors.joining(","));
    return (receipts.isEmpty() ? request : request.copy().header(ApiHeaders.RECEIPT, all)).build();
  }

  /** A higher position alone supersedes nothing: the other may be of a history that was lost. */
  private void keep(Receipt given, List<Receipt> shown) {
    store.add(
        given,
        store.of(given.clusterId()).stream()
            .filter(old -> old.position() < given.position())
            .filter(old -> given.covers(old) || shown.stream().anyMatch(it -> it.covers(old)))
            .collect(Collectors.toSet()));
  }
}
