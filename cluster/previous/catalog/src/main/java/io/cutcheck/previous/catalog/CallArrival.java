package io.cutcheck.previous.catalog;

import java.util.List;
import java.util.Objects;

/**
 * The place in the catalog's history at which a client's call came in. That is the state that it
 * was meant for, however late it is carried out, and on whichever node.
 *
 * @param nonce random; it tells this call from all others
 * @param catalog the id of the catalog whose transactions are meant
 * @param era its {@link CatalogEra}; null from an older node, which knows of none
 * @param latest the last transaction when the node took the call up
 * @param earliest the same, unless the call may have waited unread: then one from before that wait
 * @param answered the nonces of some calls that the node had answered before this one came
 */
public record CallArrival(
    long nonce, String catalog, String era, long earliest, long latest, List<Long> answered) {
  /**
   * That of a call whose client has asked for the {@link #position} just before sending it. No
   * delay on the way can make it look any newer.
   *
   * @throws NumberFormatException if that is no position
   */
  public static CallArrival sentAt(String position, long nonce) {
    int colon = position.lastIndexOf(':');
    long transaction = Long.parseLong(position.substring(colon + 1));
    String[] place = position.substring(0, Math.max(0, colon)).split(",", 2);
    String era = place.length > 1 ? place[1] : null;
    return new CallArrival(nonce, place[0], era, transaction, transaction, List.of());
  }

  /** As a client is told it. */
  public String position() {
    return catalog + (era == null ? "" : "," + era) + ":" + latest;
  }

  /** The same for a call that may have been waiting since the other's time. */
  public CallArrival orAsEarlyAs(CallArrival other, List<Long> answeredBefore) {
    boolean comparable = other != null && other.catalog.equals(catalog) && other.latest <= latest;
    long since = comparable ? other.latest : 0;
    if (comparable && !Objects.equals(era, other.era)) {
      since = Math.min(since, CatalogEra.epochStart(latest)); // Its number may be given out anew.
    }
    return new CallArrival(nonce, catalog, era, since, latest, answeredBefore);
  }

  /** Whether what that call did in that transaction may have come after this one was sent. */
  boolean mayPrecede(long call, long transaction) {
    return transaction > latest || transaction > earliest && !answered.contains(call);
  }
}
