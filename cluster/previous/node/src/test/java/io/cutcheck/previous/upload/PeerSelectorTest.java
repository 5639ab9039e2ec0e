package io.cutcheck.previous.upload;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.peer.Member;
import io.cutcheck.previous.upload.PeerSelector.Bid;
import java.net.URI;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerSelectorTest {
  private static final long RUN = 200;

  private final PeerSelector choice = new PeerSelector();

  @Test
  void aBurstThatHearsTheSameBidsLevelsThePeersUntilTheyAreHalfAsBusy() {
    List<Bid> bids = List.of(bid("a", 0), bid("b", 2 * RUN), bid("full", UploadForwarder.FULL));
    assertThat(Stream.generate(() -> pick(bids, 6 * RUN)).limit(5))
        .containsExactly("a", "a", "a", "b", "here");
  }

  @Test
  void aPeerWithASingleRunNeedBeOnlyALittleLessBusy() {
    assertThat(pick(List.of(bid("a", RUN)), 3 * RUN / 2)).isEqualTo("a");
    assertThat(pick(List.of(bid("b", RUN)), RUN)).isEqualTo("here");
    assertThat(pick(List.of(bid("c", 2 * RUN)), 3 * RUN)).isEqualTo("here");
  }

  @Test
  void aNewBidAlreadyCountsWhatWasSentBefore() {
    assertThat(pick(List.of(bid("a", 0)), RUN)).isEqualTo("a");
    assertThat(pick(List.of(bid("a", 0)), RUN)).isEqualTo("a");
  }

  @Test
  void aFullNodePassesOnToAnyButAFullOne() {
    assertThat(pick(List.of(bid("a", 1000 * RUN)), UploadForwarder.FULL)).isEqualTo("a");
    assertThat(pick(List.of(bid("b", UploadForwarder.FULL)), UploadForwarder.FULL))
        .isEqualTo("here");
  }

  private String pick(List<Bid> bids, long backlog) {
    return choice.pick(bids, backlog, RUN).map(Member::id).orElse("here");
  }

  private Bid bid(String id, long backlog) {
    var peer = new Member(id, 1, URI.create("http://host"), "", false);
    return new Bid(peer, backlog, choice.sentTo(peer));
  }
}
