/**
 * The other nodes: who they are ({@code Membership}), and calls to and from them ({@code
 * Transport}, {@code PeerEndpoint}). {@link io.cutcheck.cluster.peer.Peers} is the entry point.
 */
package io.cutcheck.cluster.peer;
