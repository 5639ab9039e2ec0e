# A syntax error in an unused definition does not refuse the suite

## How it showed

`broken = '1 < 2 < 3'` passed until a question used it. No verdict was wrong.

## Cause

Definitions are expanded on tokens, and an unused one was checked only for brackets, names, and the turns of operands and operators.

## Fix

`UnusedDefinitions` writes each such body out and gives it to the ordinary parser, for which its arguments may be anything wherever they stand. It must be a value, a state, a message, a list or a domain.
So a body that no use could parse is refused, unless its only fault is to take one argument for two kinds of thing, as `p.x + p` does. A node reads a suite that is stored already without this check.

## Test

Fifteen cases of `DefinitionsTest.isRefusedEvenIfUnused`. `aDefinitionThatCanBeUsedNeedNotBe` has 29 odd but legal ones, and `SuiteCacheTest.anErrorInAnUnusedDefinitionRefusesANewSuiteAndNoStoredOne` a stored suite.

## Cost

A file with such an error is now refused, also by `verify --suite`, and when it is stored again. So is one whose unused definitions expand beyond the limits of a query or a suite. Parsing them was not timed.

## Review

No suite of this repository, nor any of the examples, is refused by the new check. An unused `p.x + p` hides no question: its fault is one of kinds, and a use with a process, a message or a key
refuses the suite (`DefinitionsTest.oneThatTakesItsArgumentForTwoKindsOfThingIsRefusedByAnyUse`).
