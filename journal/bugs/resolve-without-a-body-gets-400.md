# A resolution without a body got 400

## Who found it

An independent test of the gate.

## How it showed

`curl -X PUT …/resolve` left the issue open. `{"lines": "main"}` resolved it on every line.

## Cause

An empty body was known by its stated length, and unknown fields were ignored.

## Fix

The body is read first, and an unknown field gets 400.

## Test

`GateRecipesTest.aNightWithCurl`.

## Cost

None.
