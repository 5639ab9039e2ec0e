# A real victim was a phantom if its abort went to two servers

**Found by** an independent test of the shipped suites.

**How it showed.** Once the first abort had arrived the cycle was gone, and the second was still in flight.

**Cause.** Every abort was judged for as long as it was in flight.

**Fix.** An abort is not judged once a copy of it has arrived. It is a copy if it was sent with the other, or passes it on. A first fix also excused any abort whose sender had heard of no further wait of the victim. A review showed that this passed a phantom after the victim's restart, and was quadratic in one name's aborts. So an abort that is sent again in a later event is judged by itself, as before.

**Test.** The fixture `victim-aborted-on-two-servers` passes, and `victim-aborted-again` fails.

**Cost.** Two more conditions for each abort.
