# Suspected in the commands' results

| suspicion | outcome |
| --- | --- |
| an old `--html` file outlives an error | true, and fixed with [the JUnit file](old-junit-file-outlives-error.md). `OldResultFilesTest` has both |
