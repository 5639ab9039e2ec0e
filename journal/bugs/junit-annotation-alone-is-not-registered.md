# A `@Cutcheck` that is only on a `@BeforeEach` or an overridden method makes a healthy test fail

## Who found it

An independent test of the clients and connectors.

## How it showed

The test ends with "No ParameterResolver".

## Cause

JUnit reads `@ExtendWith` only from a test's own method and its classes, so the extension never runs.

## Fix

The only other way in is JUnit's automatic detection of extensions. Turning that on used to start every other extension on the class path, but since JUnit 5.12 it takes a filter.
The launcher loads listeners by itself, so `ExtensionRegistration` sets both properties while tests run, unless the user has set the first, or JUnit is older.
A `junit-platform.properties` in the jar was no way: JUnit reads only one such file, so it would hide the user's or be hidden by it.

## Test

`ExtensionRegistrationTest`, which also has another library's service that must stay unloaded.

## Cost

The extension sees every test of a project that has the library, and does nothing for those without the annotation. Before JUnit 5.12 the error stays, and is loud.
