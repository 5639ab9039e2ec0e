package io.cutcheck.cluster.queue;

/** One machine's part in long searches, as its {@link LeaseLoop} sees it. No method may block. */
public interface SearchSharing {
  /**
   * @param listener hears when the leader should soon be told the {@link #needs}
   */
  void start(Runnable listener);

  SearchNeeds needs();

  /** It may pass the offer over. */
  void help(Grant.Help offer);
}
