# A torn last line was read as whole

**Found by** an independent test of the Jepsen importer.

**How it showed.** A log that ended in `:ok :read 12`, of 125, failed a healthy history.

**Cause.** Nothing asked whether the last line was ended.

**Fix.** Such a file has the doubt `unended-line`. If the line's value could be the start of a longer one, it is refused until the user removes it or accepts the doubt. Dropping the line would let a stale last read exit 0.

**Test.** `ImportJepsenTest`, `theLastLineOfALogIsReadWholeOrNotTrusted`.

**Cost.** A file that was typed without its last line break may need one.
