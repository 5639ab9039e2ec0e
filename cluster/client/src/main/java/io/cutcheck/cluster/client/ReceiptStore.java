package io.cutcheck.cluster.client;

import io.cutcheck.cluster.common.Receipt;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Where a client keeps its receipts. Safe for many threads. */
public interface ReceiptStore {
  /** One that lasts as long as its clients. */
  static ReceiptStore inMemory() {
    Set<Receipt> all = new HashSet<>();
    return new ReceiptStore() {
      @Override
      public synchronized Set<Receipt> of(String clusterId) {
        return all.stream()
            .filter(receipt -> receipt.clusterId().equals(clusterId))
            .collect(Collectors.toSet());
      }

      @Override
      public synchronized Optional<String> likeliestCluster() {
        return all.stream().findAny().map(Receipt::clusterId);
      }

      @Override
      public synchronized void add(Receipt receipt, Set<Receipt> superseded) {
        all.add(receipt);
        all.removeAll(superseded);
      }
    };
  }

  Set<Receipt> of(String clusterId);

  /** Whose receipts to show before a node has said which cluster it is of. */
  Optional<String> likeliestCluster();

  /** The others go only once the new one is there. */
  void add(Receipt receipt, Set<Receipt> superseded);
}
