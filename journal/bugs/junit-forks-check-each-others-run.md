# A JUnit test was judged by another JVM's logs

## Who found it

An independent test of the clients and connectors.

## How it showed

Two subclasses inherited a `@Nested` test, and ran in two forks. The broken one passed.

## Cause

Both had one folder, and the later replaced the earlier one's logs.

## Fix

The folder is named by the enclosing test classes. A log also refuses to close if another file has taken its place.

## Test

`CutcheckExtensionTest.anInheritedNestedTestHasAFolderForEachSubclass`, `ProcessLogTest.aRunIsNotSealedWithAnotherProgramsLogInPlaceOfItsOwn`.

## Cost

None.
