# A night that was sent again announced a false end

**Found by** an independent test of the gate's fixes.

**How it showed.** A clean night was deleted, and sent again with the same logs. Hooks got `issue.gone`, but the bug stayed open, and its return passed.

**Cause.** [Repeats](resent-night-counts-as-another-night.md) were dropped only from stored nights, so the gate of the repeat counted the same runs twice.

**Fix.** That gate reads its night as later ones will (c6451b600).

**Test.** `ResolutionsTest.norDoTheySayThatOneIsGone`. On a real node the hook then heard nothing.

**Cost.** None is known.
