# A misnamed run ended Python's night

**Found by** an independent test of the libraries' fixes.

**How it showed.** With `wait=False`, `upload` raised for an illegal or taken name. For a name that was not UTF-8, a number, or very long, the batch got neither run nor rejection, and could pass.

**Cause.** Only a 422 counted as a rejection, and the call that tells the batch built its URL from the same name.

**Fix.** A node's 400 and 409 count too, and that call shortens and mends the name (de195eb97).

**Test.** Three such names in `python/tests/test_client.py`.

**Cost.** `upload` only warns for them, where it raised.
