# A syntax error in an unused definition does not refuse the suite

Status: open

## How it showed

`broken = '1 < 2 < 3'` passes until a question uses it. No verdict is wrong.

## Cause

Definitions are expanded on tokens, and an unused one is checked only for brackets, names, and the turns of operands and operators.

## Fix

Not attempted yet. A stricter check must not apply to suites that a cluster has already stored, whose jobs would then fail.

## Test

`open-bugs/unused-definition-syntax-error/reproduce`, which is expected to fail.
