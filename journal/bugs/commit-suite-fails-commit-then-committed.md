# `"commit"` and then `"committed"` was a changed decision

**Found by** an independent test of the shipped suites.

**How it showed.** A healthy coordinator failed `tpc_decision_is_final`.

**Cause.** It compared the strings.

**Fix.** It compares their meaning, as the other questions do.

**Test.** `SuiteReadingsTest.aDecisionIsComparedByItsMeaning`.

**Cost.** Nothing.
