# A pass over `events` rested on which event was first

**Found by** an independent test of the connectors.

**How it showed.** `any(e.user == 0 for e in events)` was `never_held`, since the import had guessed that the login came first.

**Cause.** A question about one state asked only whether values may be missing. That assumes that the initial value is seen, and `events` leaves it out.

**Fix.** Such a question over `events` is also withheld if a change of its variable has an unproven neighbour.

**Test.** `CoarseClockTest.aGuessOfTheFirstEventWithholdsAPassAboutEvents`.

**Cost.** More such passes are `incomplete`. The same question over `procs` is as before.
