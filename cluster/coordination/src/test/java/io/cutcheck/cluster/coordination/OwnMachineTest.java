package io.cutcheck.cluster.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OwnMachineTest {
  @Test
  void twoNamesOfOneAddressAreOneMachineAndTwoAddressesAreTwo() throws IOException {
    List<Member> nodes = List.of(at("127.0.0.11"), at("::ffff:127.0.0.11"), at("127.0.0.12"));
    assertThat(nodes.stream().map(Member.machinesOf(nodes)))
        .containsExactly("127.0.0.11", "127.0.0.11", "127.0.0.12");
  }

  @Test
  void namesDecideWhereNothingElseTellsTheNodesApart() {
    List<Member> nodes = List.of(named("a", "boot"), named("a", "boot"), named("b", "boot"));
    assertThat(nodes.stream().map(Member.machinesOf(nodes))).containsExactly("a", "a", "b");
  }

  @Test
  void theAddressThatDebianGivesEveryOwnNameIsNoHost() {
    var node = new Member("n", 1, URI.create("http://a:1"), "", false, "boot", "127.0.1.1");
    assertThat(Member.hostsOf(List.of(node)).apply(node)).isEqualTo("a");
  }

  @Test
  void aKernelOrANameMakesOneMachineOfTwoNodes() {
    List<Member> nodes =
        List.of(named("a", "1"), named("b", "2"), named("b", "1"), named("c", "3"));
    List<String> machines = nodes.stream().map(Member.machinesOf(nodes)).toList();
    assertThat(machines.subList(0, 3)).containsOnly(machines.getFirst());
    assertThat(machines.getLast()).isNotEqualTo(machines.getFirst());
  }

  @Test
  void theOthersAreToldAndOneThatKnowsNoKernelGoesByItsName() throws IOException {
    Member node = at("127.0.0.11");
    assertThat(node.kernel()).isNotEmpty();
    assertThat(MemberNames.decode(MemberNames.encode(node))).isEqualTo(node);
    var unknown = new Member("n", 1, URI.create("http://127.0.0.11:2"), "", false);
    List<Member> mixed = List.of(node, MemberNames.decode(MemberNames.encode(unknown)));
    assertThat(mixed.stream().map(Member.machinesOf(mixed)).distinct()).hasSize(1);
  }

  /** On a machine whose own name means loopback to it. */
  private static Member named(String host, String kernel) {
    return new Member("n", 1, URI.create("http://" + host + ":1"), "", false, kernel, "127.0.0.1");
  }

  private static Member at(String host) throws IOException {
    var flags = CoordinationFlags.parse("--host", host, "--zookeeper", "127.0.0.1:1");
    return OwnMachine.member(flags.resolve(Path.of("unused"), 1), false);
  }
}
