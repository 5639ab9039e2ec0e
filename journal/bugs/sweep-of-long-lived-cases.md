# The sweep lost an easy peak at a stated budget

- **Found by** a tester, on the day that the sweep landed. No release has it.
- **How it showed.** The stream processor's `most_lagging_groups`, on 25,000 events, took 279 million steps where 4.0 takes 0.9 million. With a budget of 10 to 600 million it was `incomplete`.
- **Cause.** Its sinks are never heard, so their cases stay live to the end of the run. The windows drop those events by dominance, and the sweep does not. A full-size run passes the limit on live cases, so only shorter runs were swept.
- **Fix.** A count is not swept if its cases are live for over an eighth of the ticks, on average.
- **Test.** `SweepTest.theCasesOfASinkThatIsNeverHeardAreLeftToTheWindows`.
- **Cost.** None seen: eight full-size peaks that I tried again are swept as before. Peaks that bounds alone used to close still take some millions of steps more, which matters only at a budget of that size.
