# The sweep lost an easy peak at a stated budget

- **Found by** an independent test of the sweep, twice. No release has it.
- **How it showed.** The stream processor's `most_lagging_groups`, on 25,000 to 400,000 events, took 250 to 2,145 million steps where 4.0 takes 1 to 28 million. With a smaller budget it was `incomplete`.
- **Cause.** Its sinks are never heard, so their cases stay live to the end of the run. The windows drop those events by dominance, and the sweep does not. A full-size run passes the limit on live cases, so only shorter runs were swept.
- **A first fix** went by the cases' mean lifetime. It mended only the shortest run, since in longer ones the many short cases hide the sinks'.
- **Fix.** A count is not swept if over an eighth of the sweep's load is cases that last into its final 64th. That share was 45% to 75% in this question, and under 3% in the four peaks that sweep well.
- **Test.** `SweepTest.theCasesOfASinkThatIsNeverHeardAreLeftToTheWindows`.
- **Cost.** The engine's steps on the three runs are 4.0's again. The checker's on the longest are [not](checker-loses-a-weighted-count.md). Peaks that bounds alone used to close still take some millions of steps more, which matters only at a budget of that size.
