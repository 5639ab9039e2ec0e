# A real victim was a phantom if its abort went to two servers

**Found by** an independent test of the shipped suites.

**How it showed.** Once the first abort had arrived the cycle was gone, and the second was still in flight.

**Cause.** Every abort was judged for as long as it was in flight.

**Fix.** An abort is not judged once a copy of it has arrived. It is a copy if the other caused it, or if its sender had heard of no further wait of the victim. To excuse every later abort would pass a phantom whose id is used again. The cookbook's recipe knows copies that are sent together or relayed.

**Test.** The fixture `victim-aborted-on-two-servers` passes, and `victim-aborted-again` fails.

**Cost.** About a quarter more time for the suite on 32,000 events, in one try.
