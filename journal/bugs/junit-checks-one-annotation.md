# Of several `@Cutcheck`, only the first was checked

## How it showed

A test with two shorthand annotations, or a class with its own annotation and an interface's, passed with two lease holders.

## Cause

JUnit's `findAnnotation` returns only the nearest match.

## Fix

`CutcheckExtension` collects every `@Cutcheck` on the method, its classes, their superclasses and interfaces, and on annotations of any of those.
Overloaded tests, which shared a folder and could delete each other's logs, now get one each.

## Test

`CutcheckExtensionTest.everyAnnotationIsChecked` and `overloadedTestsHaveFoldersOfTheirOwn`.

## Cost

None, but for the checks that were asked for.

## Review

An annotation on a `@BeforeEach` method, or on the interface's method that a test implements, was passed over in silence if the class had another. The first now applies to each test, and the second unless
the test has its own (`CutcheckExtensionTest.soIsThatOfASetUpMethodAndOfAMethodThatATestImplements`, which failed first).

If a `@MethodSource` method took the `RunLog`, all invocations shared that run, and under an annotation on the class none was checked. They now fail
(`CutcheckExtensionTest.aRunThatASourceOfArgumentsHasAskedForDoesNotGoUnchecked`, which failed first).
