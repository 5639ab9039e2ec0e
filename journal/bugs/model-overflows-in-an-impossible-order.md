# A model overflowed in an order that the run does not allow

## Who found it

A review of the one `invalid` that the checker takes on trust.

## How it showed

A history whose values stay within 64 bits in every order that it allows was `invalid`, and so had no verdict. It could not pass that way.
With that mended, 629 of 16,000 random questions near the limit were `incomplete`: the checker could not confirm their failure.

## Cause

Both sides applied an operation first, and asked afterwards whether it could come next. The engine did so for one that had to wait for another, and when it looked one move ahead. Both did for one without an answer that was used up.

## Fix

In the engine an overflow counts only if the operation may come next, and one in a look ahead lets the move be tried. The checker asks first.

## Test

`ModelOverflowTest` tries all orders of 1,500 histories, and requires `invalid` exactly where one overflows, and otherwise a verdict. It failed without either half of the fix. 40,000 histories agree.

## Cost

None. The checker still takes that `invalid` on trust.
