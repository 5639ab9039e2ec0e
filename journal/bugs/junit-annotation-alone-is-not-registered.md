# A `@Cutcheck` that is only on a `@BeforeEach` or an overridden method makes a healthy test fail

## Who found it

An independent test of the clients and connectors.

## How it showed

The test ends with "No ParameterResolver".

## Cause

JUnit reads `@ExtendWith` only from a test's own method and its classes, so the extension never runs.

## Fix

None yet: the bug is open. It is loud, and never a pass. An annotation on the class or the test avoids it, as the guide says.
The only other way in is JUnit's automatic detection of extensions. That is the user's setting: a library that turned it on would also start every other extension on the class path.

## Test

`open-bugs/junit-annotation-alone-is-not-registered`, which is expected to fail.

## Cost

None.
