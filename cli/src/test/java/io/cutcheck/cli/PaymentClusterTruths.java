package io.cutcheck.cli;

import static io.cutcheck.query.Lists.filter;

import io.cutcheck.cli.AllCuts.GlobalState;
import io.cutcheck.cli.AllCuts.Noted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What each recipe about the payment cluster claims to find, as a condition on one cut. */
final class PaymentClusterTruths {
  private final AllCuts run;
  private final List<Truth> truths = new ArrayList<>();

  PaymentClusterTruths(AllCuts run) {
    this.run = run;
  }

  List<Truth> all() {
    leases();
    sums();
    barriers();
    crashes();
    queues();
    searches();
    return truths;
  }

  private void leases() {
    never("two_leases", cut -> holders(cut).size() > 1);
    never(
        "two_leaders_in_one_term",
        cut -> numbers(holders(cut), "term").distinct().count() < holders(cut).size());
    never(
        "leader_outlived_by_a_newer_term",
        cut -> numbers(holders(cut), "term").anyMatch(it -> it < most(cut.processes(), "term")));
    never("held_while_being_granted", cut -> !holders(cut).isEmpty() && carries(cut, "lease"));
    never("wrong_kind_of_holder", cut -> !replicas(cut).containsAll(holders(cut)));
    surely("somebody_is_elected", cut -> numbers(holders(cut), "term").anyMatch(it -> it > 1));
  }

  private void sums() {
    never("too_much_in_flight", cut -> credits(cut) > 10_000);
    never(
        "money_is_conserved",
        cut ->
            numbers(cut.processes(), "balance").sum() + credits(cut)
                != 100_000 * cut.processes().size());
    never("overdraft", cut -> numbers(cut.processes(), "balance").anyMatch(it -> it < 0));
    never("zone_drained", cut -> isDrained(cut, "a"));
    never("some_zone_drained", cut -> isDrained(cut, "a") || isDrained(cut, "b"));
    never("most_are_busy", cut -> isMajority(cut.processes(), it -> it.is("busy")));
  }

  private void barriers() {
    surely(
        "all_have_batch_7_at_once",
        cut -> numbers(replicas(cut), "committed").noneMatch(it -> it < 7));
    never(
        "replicas_drift_apart",
        cut -> replicas(cut).stream().anyMatch(lagging(most(replicas(cut), "committed"))));
    never(
        "majority_falls_behind_the_holder",
        cut ->
            numbers(holders(cut), "committed")
                .anyMatch(batch -> isMajority(replicas(cut), lagging(batch))));
    surely("all_meet_at_the_barrier", PaymentClusterTruths::isAtBarrier);
    never("payment_crosses_the_barrier", cut -> isAtBarrier(cut) && carries(cut, "pay"));
  }

  private void crashes() {
    never("quorum_lost", cut -> !isMajority(replicas(cut), it -> !it.is("down")));
    never("holder_is_down", cut -> holders(cut).stream().anyMatch(it -> it.is("down")));
  }

  private void queues() {
    never(
        "a_payment_is_lost",
        cut -> cut.inFlight().stream().anyMatch(it -> it.is("lost") && it.has("kind", "pay")));
    never("inbox_floods", cut -> inbox(cut).size() > 32);
    never("channel_backs_up", cut -> filter(inbox(cut), it -> it.has("src", "n0")).size() > 3);
    never(
        "everyone_stuck_and_nothing_coming",
        cut -> cut.processes().stream().allMatch(it -> it.is("busy")) && coming(cut).isEmpty());
  }

  private void searches() {
    never("exactly_this_much", cut -> credits(cut) == 7_777);
    never(
        "three_way_product",
        cut -> numbers(cut.processes(), "queue").limit(3).reduce(1, (a, b) -> a * b) == 97);
    surely("always_congested_at_some_point", cut -> numbers(cut.processes(), "queue").sum() > 60);
  }

  private void never(String recipe, Predicate<GlobalState> violation) {
    truths.add(Truth.of(run.possibly(violation), "cookbook/" + recipe));
  }

  private void surely(String recipe, Predicate<GlobalState> goal) {
    truths.add(Truth.of(run.avoidable(goal), "cookbook/" + recipe));
  }

  private static List<Noted> holders(GlobalState cut) {
    return filter(cut.processes(), it -> it.is("holds_lease"));
  }

  private static List<Noted> replicas(GlobalState cut) {
    return filter(cut.processes(), it -> it.has("role", "replica"));
  }

  private static List<Noted> coming(GlobalState cut) {
    return filter(cut.inFlight(), it -> !it.is("lost"));
  }

  private static List<Noted> inbox(GlobalState cut) {
    return filter(coming(cut), it -> it.has("dst", "n1"));
  }

  private static boolean carries(GlobalState cut, String kind) {
    return cut.inFlight().stream().anyMatch(it -> it.has("kind", kind));
  }

  private static int credits(GlobalState cut) {
    return numbers(cut.inFlight(), "credits").sum();
  }

  private static boolean isDrained(GlobalState cut, String zone) {
    List<Noted> members = filter(cut.processes(), it -> it.has("zone", zone));
    return !members.isEmpty() && numbers(members, "balance").sum() < 395_000;
  }

  private static boolean isAtBarrier(GlobalState cut) {
    return replicas(cut).stream().allMatch(it -> it.is("paused"));
  }

  private static Predicate<Noted> lagging(int batch) {
    return it -> batch - it.number("committed") > 3;
  }

  private static boolean isMajority(List<Noted> group, Predicate<Noted> test) {
    return filter(group, test).size() > group.size() / 2;
  }

  private static int most(List<Noted> group, String name) {
    return numbers(group, name).max().orElseThrow();
  }

  private static IntStream numbers(List<Noted> group, String name) {
    return group.stream().mapToInt(it -> it.number(name));
  }
}
