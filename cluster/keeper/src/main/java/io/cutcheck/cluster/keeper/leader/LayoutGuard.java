package io.cutcheck.cluster.keeper.leader;

import io.cutcheck.cluster.archive.Confirmation;
import io.cutcheck.cluster.catalog.Command;
import io.cutcheck.cluster.catalog.Refusal;
import io.cutcheck.cluster.catalog.Rows;
import io.cutcheck.cluster.catalog.StartupCommand;
import io.cutcheck.cluster.catalog.cluster.Terms;
import io.cutcheck.cluster.catalog.node.Layout;
import io.cutcheck.cluster.keeper.head.ChainWriter;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.cluster.peer.Peers;
import java.util.List;
import java.util.function.Function;

/**
 * Keeps a leader from acknowledging what one machine or zone could take with it. While the archive
 * can't span the {@link Layout}, blocks hold only what the cluster needs to answer reads, and to
 * take the drain that makes the layout smaller. It belongs to the leader's thread.
 */
final class LayoutGuard {
  private final Peers peers;
  private final ChainWriter chain;

  /** Whether some block may still be in only one place. No later one is of use without it. */
  private boolean exposed;

  private Layout layout = Layout.NONE;
  private List<Member> members = List.of();
  private boolean membersSpan = true;
  private boolean hasAdmitted;
  private String shortfall;

  LayoutGuard(Peers peers, ChainWriter chain) {
    this.peers = peers;
    this.chain = chain;
  }

  /** Before a block is made, with the rows at the head. */
  void begin(Rows rows) {
    hasAdmitted = false;
    shortfall = null;
    follow(rows);
    exposed = !isSpanned(exposed ? Confirmation::complete : Confirmation::synced);
  }

  /** Whether further blocks would soon show that the history is in two places again. */
  boolean awaitsHolder() {
    return exposed && membersSpan;
  }

  /** Whether the block may have changes that leave the rows so. */
  boolean admits(Rows rows) {
    follow(rows);
    return membersSpan && (!exposed || isSpanned(Confirmation::complete));
  }

  /** For {@link io.cutcheck.cluster.catalog.Envelope#execute}. */
  void check(Command<?> command, Rows after) {
    if (command instanceof StartupCommand) {
      return;
    }
    if (!admits(after)) {
      shortfall = shortfall == null ? new Layout.Shortfall().read(after) : shortfall;
      throw Refusal.busy(shortfall);
    }
    hasAdmitted = true;
  }

  /** After the block is confirmed. It may have waited until the other places counted as gone. */
  boolean mayAnswer(Rows rows) {
    follow(rows);
    return !hasAdmitted || isSpanned(Confirmation::synced);
  }

  private void follow(Rows rows) {
    boolean applies = chain.confirmation().isPresent() && Terms.read(rows).mostCopies() > 1;
    Layout now = applies ? Layout.read(rows) : Layout.NONE;
    List<Member> present = peers.all();
    if (present != members || !now.equals(layout)) {
      layout = now;
      members = present;
      membersSpan = layout.isSpannedBy(members);
    }
  }

  /** A zone whose disks are full is excused, since what would relieve them needs a block. */
  private boolean isSpanned(Function<Confirmation, List<Member>> copies) {
    return chain
        .confirmation()
        .map(last -> layout.isSpannedBy(copies.apply(last), last.refusing()))
        .orElse(true);
  }
}
