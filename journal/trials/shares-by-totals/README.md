# Shares of the gate's budget by each fingerprint's totals

The two classes belong in `cluster/gate`, and `gate.patch` has the changes to that module as of `76e47995`. [The entry](../../bugs/older-records-excuse-more.md) says why it lost.
`mutes.patch` is another design that lost there, which gives unspent shares to mutes.
