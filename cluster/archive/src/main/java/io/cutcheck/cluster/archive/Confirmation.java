package io.cutcheck.cluster.archive;

import io.cutcheck.cluster.peer.Member;
import java.util.List;

/**
 * The disks by whose answers a block was confirmed.
 *
 * @param complete those of the synced that also have all that it needs before it
 * @param refusing those that have answered that they can't take it, as a full disk does
 */
public record Confirmation(List<Member> synced, List<Member> complete, List<Member> refusing) {}
