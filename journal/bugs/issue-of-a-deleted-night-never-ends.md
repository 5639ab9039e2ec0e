# An issue whose night's batch was deleted was never listed as gone

**Who found it.** `RegressionsTest.evenIfTheBatchOfItsNightIsDeleted`, in CI. The fix of the page's green pull requests caused it. It was never released.

**How it showed.** `issues` said "ongoing" after a clean night.

**Cause.** That fix kept any issue from being gone that only pull requests' batches have. It overlooked the line's record of a night whose batch was deleted.

**Fix.** It asks those records too.

**Test.** That one, unchanged.

**Cost.** None.
