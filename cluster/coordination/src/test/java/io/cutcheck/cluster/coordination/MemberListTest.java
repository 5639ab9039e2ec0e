package io.cutcheck.cluster.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.common.FormatLevel;
import io.cutcheck.cluster.peer.Member;
import io.cutcheck.testkit.Eventually;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class MemberListTest {
  @Test
  void aNodeAnnouncesItsFormatLevel() {
    Member own = new Member("a", 1, URI.create("http://127.0.0.1:1"), "", false);

    assertThat(MemberNames.decode(MemberNames.encode(own))).isEqualTo(own);
    assertThat(own.formatLevel()).isEqualTo(FormatLevel.NEWEST);
  }

  @Test
  void thoseWhoComeAndGoWithinOneBurstAreHeardOf() {
    Member noticed = new Member("a", 1, URI.create("http://127.0.0.1:1"), "z", false);
    Member missed = noticed.inSession(2);
    MemberList members = new MemberList();
    List<Member> departed = new CopyOnWriteArrayList<>();
    members.onDeparture(departed::add);
    synchronized (members) { // Holds the announcement back.
      members.replace(List.of(MemberNames.encode(noticed), MemberNames.encode(missed)));
      members.remove(MemberNames.encode(noticed));
      members.replace(List.of());
    }
    Eventually.holds("both departures", () -> departed.equals(List.of(noticed, missed)));
    members.close();
  }

  @Test
  void aListenerThatEndsInAnErrorKeepsTheNewsFromNoOther() {
    MemberList members = new MemberList();
    var heard = new AtomicBoolean();
    members.onChange(
        () -> {
          throw new StackOverflowError();
        });
    members.onChange(() -> heard.set(true));
    members.add(
        MemberNames.encode(new Member("a", 1, URI.create("http://127.0.0.1:1"), "", false)));
    Eventually.holds("the second listener", heard::get);
    members.close();
  }
}
