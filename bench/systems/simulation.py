"""What the simulated systems share: a clock, a faulty network, the logs, and the command line.

Time is in milliseconds. Each process's clock is ahead by up to MAX_SKEW, so the runs also suit `--skew 10`.
"""
import argparse, heapq, itertools, json, pathlib, random, shutil, tomllib

MAX_SKEW = 8
LOSS_RATE = 0.002
DUPLICATE_RATE = 0.002
DRAIN_MILLIS = 3000


class Process:
    """A process and its log. A message of kind K is handled by the method on_K, within one event."""

    def __init__(self, simulation, name, **init):
        self.simulation, self.random, self.name = simulation, simulation.random, name
        self.up = True
        self.clock_offset = self.random.randint(0, MAX_SKEW)
        self.lines = [json.dumps({"init": init})]
        self.event = None
        simulation.processes.append(self)

    def clock(self):
        return int(self.simulation.now) + self.clock_offset

    def step(self, action, *arguments, **event):
        """Runs an action as one event, which is logged unless it did nothing."""
        self.event = event
        action(*arguments)
        if event:
            event["ts"] = self.clock()
            self.lines.append(json.dumps(event, separators=(",", ":")))
            self.simulation.events += 1

    def after(self, delay, action, *arguments):
        self.simulation.schedule(delay, self.step, action, *arguments)

    def label(self, text):
        self.event["label"] = text

    def set(self, **variables):
        self.event.setdefault("set", {}).update(variables)

    def patch(self, variable, key, value):
        self.event.setdefault("set", {}).setdefault(variable, {})[key] = value

    def send(self, to, kind, **data):
        data["kind"] = kind
        message_id = f"m{next(self.simulation.serial)}"
        self.event.setdefault("send", []).append({"id": message_id, "to": to.name, "data": data})
        if self.random.random() >= LOSS_RATE:
            self.simulation.schedule(self.simulation.latency(), to.deliver, self, message_id, data, "recv")

    def deliver(self, sender, message_id, data, how):
        if not self.up:
            return
        self.step(getattr(self, "on_" + data["kind"]), sender, data, **{how: [message_id]})
        if self.random.random() < DUPLICATE_RATE:
            self.simulation.schedule(5 * self.simulation.latency(), self.deliver, sender, message_id, data, "recv_again")

    def crash(self):
        if self.up:
            self.up = False
            self.label("crash")
            self.set(up=False)
            self.forget()
            self.after(self.random.uniform(100, 900), self.restart)

    def restart(self):
        self.up = True
        self.label("restart")
        self.set(up=True)
        self.recover()

    def forget(self):
        """Drops what a crash loses."""

    def recover(self):
        """Does what follows a restart."""


class Simulation:
    """Runs actions in order of time. The load stops at the wanted number of events, and the system then drains."""

    def __init__(self, options):
        self.random = random.Random(options.seed)
        self.size, self.wanted_events, self.bugs = options.processes, options.events, set(options.bugs)
        self.drain_millis = 0 if options.stop_under_load else DRAIN_MILLIS
        self.now, self.events = 0.0, 0
        self.processes, self.agenda, self.serial = [], [], itertools.count()
        self.violated = set()  # the questions that a bug was seen to make true

    def loaded(self):
        return self.events < self.wanted_events

    def latency(self):
        return 0.3 + self.random.expovariate(0.5) + (self.random.uniform(20, 120) if self.random.random() < 0.01 else 0)

    def bug_strikes(self, bug, rate):
        return bug in self.bugs and self.events > self.wanted_events // 2 and self.random.random() < rate

    def skewed_index(self, count):
        """An index below count, with a probability that falls roughly as 1 / index."""
        return int((count + 1) ** self.random.random()) - 1

    def schedule(self, delay, action, *arguments):
        heapq.heappush(self.agenda, (self.now + delay, next(self.serial), action, arguments))

    def crash_now_and_then(self, processes, mean_gap):
        if self.loaded():
            victim = self.random.choice(processes)
            victim.after(self.random.uniform(0, mean_gap), victim.crash)
            self.schedule(mean_gap, self.crash_now_and_then, processes, mean_gap)

    def run(self):
        end = float("inf")
        while self.agenda and self.now < end:
            self.now, _, action, arguments = heapq.heappop(self.agenda)
            action(*arguments)
            if not self.loaded():
                end = min(end, self.now + self.drain_millis)


def healthy_answers(suite, stopped_under_load):
    """What a suite expects. Of a run that was cut short, we know only that what never holds before the end still does not."""
    return {
        name: question["expect"]
        for name, question in tomllib.loads(suite.read_text()).items()
        if "expect" in question and not (stopped_under_load and (question["expect"] != "never_held" or "ended" in question["query"]))
    }


def main(script, build, bugs):
    """Simulates the system that build() sets up, and writes its logs, its suite and the answers that are known."""
    parser = argparse.ArgumentParser()
    parser.add_argument("out", type=pathlib.Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=512)
    parser.add_argument("--events", type=int, default=2_000_000)
    parser.add_argument("--bugs", nargs="*", choices=bugs, default=[])
    parser.add_argument("--stop-under-load", action="store_true", help="end the logs without letting the system drain")
    options = parser.parse_args()
    simulation = Simulation(options)
    build(simulation)
    simulation.run()

    options.out.mkdir(parents=True)
    for process in simulation.processes:
        end = json.dumps({"end": len(process.lines) - 1})
        (options.out / f"{process.name}.jsonl").write_text("\n".join([*process.lines, end, ""]))
    suite = pathlib.Path(script).with_suffix(".toml")
    shutil.copy(suite, options.out / "suite.toml")
    known = dict.fromkeys(sorted(simulation.violated), "held") if options.bugs else healthy_answers(suite, options.stop_under_load)
    (options.out / "expected.json").write_text(json.dumps(known, indent=1))
    print(f"{len(simulation.processes)} processes, {simulation.events} events, {len(known)} known answers")
