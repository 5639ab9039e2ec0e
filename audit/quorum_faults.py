"""Faults at the limit of what the ZooKeeper servers tolerate, and changes to their number."""
import signal

from faults import Faults


class QuorumFaults(Faults):
    def _lose_tolerably(self, machines, why):
        with self._without_power(machines), self._tolerating(machines, why):
            self._outlast_repair()

    def zookeeper_minority_down(self, _):
        """One of three or two of five, the leader among them."""
        leader = self.lab.leader()
        followers = [server for server in self.lab.zookeeper_servers() if server is not leader]
        self._lose_tolerably([leader, *self.rng.sample(followers, len(followers) // 2 - 1)], "a minority of ZooKeeper servers was down")

    def zone_outage(self, machine):
        self._lose_tolerably([m for m in self.lab.machines if m is machine or (m.zone and m.zone == machine.zone)], "a zone was down")

    def restarts_with_one_down(self, _):
        """Three ZooKeeper servers bear restarts of the others' processes meanwhile. Five bear reboots."""
        down, *rest = self.rng.sample(self.lab.zookeeper_servers(), len(self.lab.zookeeper_servers()))
        with self._without_power([down]):
            for server in rest:
                server.lose_power() if len(rest) > 2 else server.stop()
            for server in rest:
                server.plug(True)
                server.start()
            self.lab.await_ready(self.lab.others(down))
            with self._tolerating([down], "one ZooKeeper server was down, and the others had restarted"):
                self._wait(15, 20)

    def zookeeper_majority_frozen(self, _):
        """For longer than a client waits."""
        frozen = self._majority()
        for machine in frozen:
            machine.pause()
        awake = [machine.url for machine in self.lab.others(*frozen)]
        with self._recording("outage", why="most ZooKeeper servers were frozen"), self._recording("freeze", awake=awake):
            self._wait(30, 35)
        for machine in frozen:
            machine.resume()

    def more_zookeeper_servers(self, machine):
        """From three to five, where there are machines for it."""
        plain = self.lab.others(*self.lab.zookeeper_servers())
        if len(self.lab.zookeeper_servers()) == 5 or len(plain) < 2:
            self.kill(machine)
            return "no room for more, so a kill"
        for new in plain[:2]:
            new.stop(signal.SIGTERM)
            new.flags = ["--add-keeper"]
            new.start()
            self.lab.await_ready([new])
            new.flags, new.runs_zookeeper = [], True
