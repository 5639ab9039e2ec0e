package io.cutcheck.cluster.coordination;

import io.cutcheck.cluster.common.FatalErrors;
import io.cutcheck.cluster.peer.Member;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's view of who is in the cluster. Reading it costs no traffic. Listeners run on one
 * thread, must not block, and hear of a burst of changes once.
 */
public final class MemberList {
  private static final Logger LOG = LoggerFactory.getLogger(MemberList.class);
  private static final Duration BURST = Duration.ofMillis(50);

  private final ScheduledExecutorService announcer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("members").daemon().factory());
  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();
  private final List<Consumer<Member>> departureListeners = new CopyOnWriteArrayList<>();
  private final Map<String, Member> byZnode = new HashMap<>();
  private volatile List<Member> sorted = List.of();
  private List<Member> unannouncedDepartures = new ArrayList<>();
  private boolean announcementDue;

  MemberList() {}

  /** The members by id. It is the same object until they change, so it can key a cache. */
  public List<Member> list() {
    List<Member> known = sorted;
    return known != null ? known : sort();
  }

  public void onChange(Runnable listener) {
    changeListeners.add(listener);
  }

  /** Hears of each incarnation that has ended, this node's own included. */
  public void onDeparture(Consumer<Member> listener) {
    departureListeners.add(listener);
  }

  synchronized int size() {
    return byZnode.size();
  }

  synchronized void add(String znode) {
    byZnode.computeIfAbsent(znode, MemberNames::decode);
    changed();
  }

  synchronized void remove(String znode) {
    if (byZnode.remove(znode) instanceof Member member) {
      unannouncedDepartures.add(member);
    }
    changed();
  }

  synchronized void replace(Collection<String> znodes) {
    Set<String> present = Set.copyOf(znodes);
    byZnode.keySet().stream()
        .filter(znode -> !present.contains(znode))
        .toList()
        .forEach(this::remove);
    if (byZnode.size() < znodes.size()) {
      znodes.forEach(this::add);
    }
  }

  synchronized void close() {
    announcementDue = true; // So that none is scheduled any more.
    announcer.shutdownNow();
  }

  private synchronized List<Member> sort() {
    if (sorted == null) {
      sorted = byZnode.values().stream().sorted(Comparator.comparing(Member::id)).toList();
    }
    return sorted;
  }

  private void changed() {
    sorted = null;
    if (!announcementDue) {
      announcer.schedule(this::announce, BURST.toMillis(), TimeUnit.MILLISECONDS);
      announcementDue = true; // Only now, or one failure to schedule would end them for good.
    }
  }

  private void announce() {
    List<Member> departed;
    synchronized (this) {
      announcementDue = announcer.isShutdown();
      departed = unannouncedDepartures;
      unannouncedDepartures = new ArrayList<>();
    }
    for (Member member : departed) {
      LOG.info("{} has left", member.id());
      departureListeners.forEach(listener -> call(() -> listener.accept(member)));
    }
    changeListeners.forEach(MemberList::call);
  }

  private static void call(Runnable listener) {
    try {
      listener.run();
    } catch (RuntimeException e) {
      LOG.error("a listener failed on a change of members", e);
    } catch (Error e) {
      FatalErrors.lost(Thread.currentThread(), e); // The executor would swallow it, and the news.
    }
  }
}
