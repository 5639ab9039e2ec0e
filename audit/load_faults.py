"""More calls than a node can take."""
import random
import time
from concurrent.futures import ThreadPoolExecutor

import overload
from faults import Faults
from record import now


class LoadFaults(Faults):
    def flood(self, machine):
        """Far more uploads than one node can check."""
        until = now() + self.rng.uniform(6, 12)

        def crowd(rng):
            while now() < until:
                self.clients.crowd(machine.url, rng)
                time.sleep(0.2)

        with ThreadPoolExecutor(24) as pool:
            list(pool.map(crowd, [random.Random(self.rng.random()) for _ in range(24)]))

    def flood_and_loss(self, machine):
        """While it stores more uploads than it can check, two machines are struck in turn: its peers, or itself."""
        with ThreadPoolExecutor(1) as beside:
            flood = beside.submit(self.flood, machine)
            struck = [self.rng.choice([machine, *self.rng.sample(self.lab.others(machine), 2)]) for _ in range(2)]
            for victim in struck:
                self._wait(1, 3)
                with self._without_power([victim]):
                    self._wait(0, 2)
            flood.result()
        return " ".join(victim.name for victim in struck)

    def overload(self, machine):
        overload.exceed_limits(self.lab, self.clients.corpus, machine, f"endless-{self.count}")
        with self.clients.without_queries():
            overload.exceed_queries_alone(self.lab, self.clients.corpus, machine, f"endless-{self.count}-alone", self.clients.tars())
