# Some malformed bodies got 500 or 503

## How it showed

A lone surrogate, or a body that looks like UTF-32, got 503 every time, and a huge exponent 500.

## Cause

`HttpCall.json` caught only Jackson's own exceptions, and `AdHocQuestion` let the TOML writer's refusal out as an `IOException`.

## Fix

Both work on bytes in memory, so every failure there is the client's: 400 for decoding, and 422 for writing.

## Test

`HttpApiTest.aBodyThatCanNeverBeReadIsTheClientsFault`.

## Cost

None.

## Review

Twelve more odd bodies, with surrogates in keys, huge exponents, deep nesting and UTF-16, got no 5xx from `/queries` or `/plans`.
