# The register suite passed a read of a put that had been refused

## Who found it

An independent test of the shipped suites.

## How it showed

A server turned a put down for certain, and a later get returned its value. `register.toml` passed.

## Cause

Every reply but `ok` counted as a timeout, after which a request may take effect.

## Fix

A put or compare-and-set that gets a reply of one of the kinds in `reg_refusals` is no operation. The cookbook's recipe leaves it out too.

A refusal says nothing of what the key held, so a compare-and-set that is wrongly refused as a mismatch shows only if it is answered with the value that it found.
"Must not find this value" can't be written with `read`, `write` and `swap`. A join would find only the refusals that lie between two sights of that value, and pass the others, so none was added.

## Test

The fixture `register-refused-put-applied`, and `APPLIES_REFUSED_REQUEST` in `RegisterSimulator`, whose other runs now have refusals and errors too.

## Cost

Replies of the kinds `refused` and `fail` now say that the request never takes effect.
