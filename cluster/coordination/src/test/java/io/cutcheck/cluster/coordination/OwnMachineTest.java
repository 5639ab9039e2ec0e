package io.cutcheck.cluster.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutcheck.cluster.common.FailureDomains;
import io.cutcheck.cluster.peer.Member;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class OwnMachineTest {
  @Test
  void twoNamesOfOneAddressAreOneMachineAndTwoAddressesAreTwo() throws IOException {
    List<Member> nodes = List.of(at("127.0.0.11"), at("::ffff:127.0.0.11"), at("127.0.0.12"));
    assertThat(nodes.stream().map(FailureDomains.machinesOf(nodes)))
        .containsExactly("127.0.0.11", "127.0.0.11", "127.0.0.12");
  }

  @Test
  void namesDecideWhereNothingElseTellsTheNodesApart() {
    List<Member> nodes = List.of(named("a", "boot"), named("a", "boot"), named("b", "boot"));
    assertThat(nodes.stream().map(FailureDomains.machinesOf(nodes))).containsExactly("a", "a", "b");
  }

  @Test
  void theAddressThatDebianGivesEveryOwnNameIsNoHost() {
    var node = new Member("n", 1, URI.create("http://a:1"), "", false, "boot", "127.0.1.1");
    var other = new Member("m", 1, URI.create("http://b:1"), "", false, "boot", "10.0.0.2");
    assertThat(FailureDomains.machinesOf(List.of(node, other)).apply(node)).isEqualTo("a");
  }

  @Test
  void aKernelOrANameMakesOneMachineOfTwoNodes() {
    List<Member> nodes =
        List.of(named("a", "1"), named("b", "2"), named("b", "1"), named("c", "3"));
    List<String> machines = nodes.stream().map(FailureDomains.machinesOf(nodes)).toList();
    assertThat(machines.subList(0, 3)).containsOnly(machines.getFirst());
    assertThat(machines.getLast()).isNotEqualTo(machines.getFirst());
  }

  @Test
  void theOthersAreToldAndOneThatKnowsNoKernelGoesByItsName() throws IOException {
    Member node = at("127.0.0.11");
    assertThat(node.machine()).isNotEmpty();
    assertThat(MemberNames.decode(MemberNames.encode(node))).isEqualTo(node);
    var unknown = new Member("n", 1, URI.create("http://127.0.0.11:2"), "", false);
    List<Member> mixed = List.of(node, MemberNames.decode(MemberNames.encode(unknown)));
    assertThat(mixed.stream().map(FailureDomains.machinesOf(mixed)).distinct()).hasSize(1);
  }

  @Test
  void aContainerWithABootIdOfItsOwnMustStateItsMachine(@TempDir Path proc) throws IOException {
    Path random = Files.createDirectories(proc.resolve("sys/kernel/random"));
    Files.writeString(random.resolve("boot_id"), "5f0c2a1e-7b1d-4c57-9a53-0d6f1c1f2b3a\n");
    Path mounts = Files.createDirectories(proc.resolve("self")).resolve("mountinfo");
    String plain = "22 21 0:5 / /proc rw - proc proc rw\n";
    Files.writeString(mounts, plain);
    CoordinationOptions open = options("--listen=0.0.0.0", "--host=a", "--insecure");
    assertThat(OwnMachine.bootId(proc)).isEqualTo("5f0c2a1e7b1d4c57");
    CoordinationFlags.requireKnownMachine(open, proc);

    Files.writeString(
        mounts,
        plain + "31 22 0:40 /.lxc-boot-id /proc/sys/kernel/random/boot_id ro - tmpfs none rw\n");
    assertThat(OwnMachine.bootId(proc)).isEmpty();
    assertThatThrownBy(() -> CoordinationFlags.requireKnownMachine(open, proc))
        .hasMessageContaining("--machine NAME");
    CoordinationFlags.requireKnownMachine(options("--host=127.0.0.1"), proc);
    CoordinationFlags.requireKnownMachine(
        options("--listen=0.0.0.0", "--host=a", "--insecure", "--machine=rack 1,2"), proc);
  }

  @Test
  void aStatedMachineOverrulesTheKernel() throws IOException {
    var nodes = new ArrayList<Member>();
    for (String machine : List.of("x, 1", "x, 1", "y")) {
      var options = options("--host=127.0.0.1" + nodes.size(), "--machine", machine);
      nodes.add(MemberNames.decode(MemberNames.encode(OwnMachine.member(options, false))));
    }

    assertThat(nodes.stream().map(FailureDomains.machinesOf(nodes)))
        .containsExactly("stated:x, 1", "stated:x, 1", "stated:y");
  }

  private static CoordinationOptions options(String... flags) throws IOException {
    var all = new ArrayList<>(List.of(flags));
    all.add("--zookeeper=127.0.0.1:1");
    return CoordinationFlags.parse(all.toArray(String[]::new)).resolve(Path.of("unused"), 1);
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
