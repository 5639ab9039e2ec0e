package io.cutcheck.cluster.search;

import io.cutcheck.cluster.catalog.check.CheckId;

/** The other machines that run the units of one search, as its owner sees them. */
public interface SearchHelpers {
  /** Has a node host a search. */
  interface Source {
    SearchHelpers of(String search, CheckId job, SearchInvitation invitation, PendingUnits units);
  }

  /** Where it is hosted, if that is known yet, and how many help. It does not block. */
  SearchHost.Reply state();

  /** Frees them for other searches. Any that don't hear of it give up by themselves. */
  void dismiss();
}
