# One wide row of `select` filled a node's heap

**Found by** an independent test with read tokens.

**How it showed.** A row of 10,000 copies of a string of 100 KB ran a heap of 512 MiB out, and sometimes ended the node.

**Cause.** The size was compared with the limit only between rows, and each cell had its own copy of the string.

**Fix.** A row keeps one copy of each string, and its strings are counted before it is written.

**Test.** `SelectedRowsTest`.

**Cost.** A row that crosses the limit is now left out, and the answer says that rows are missing. A local `select` still builds each row's text whole.
