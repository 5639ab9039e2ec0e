# An encoded log, or an empty archive, was left out in silence

## Who found it

An independent test of the known issues.

## How it showed

Without a manifest, `b.b64`, `b.log.asc` and an empty `b.tgz` each passed `--strict`.

## Cause

The rule on other files took any text without a log's keys for harmless.

## Fix

A file that is named like an archive breaks the rule, as in 3.1. So does one that begins like an encrypted message, a uuencoded file, Ascii85 or a hex dump. Base64, Base32 and hex are decoded, and break it if a log or an archive comes out, so certificates and hashes are still harmless.

## Test

`OtherFilesTest.aFileThatMayHoldALogRejectsTheRunInEveryForm`, with eleven more files.

## Cost

The first 16,384 characters are decoded. No list of encodings is complete, since any text may stand for a log; only a manifest closes that. A warning for every unread file was not built, since every generated run has some.
