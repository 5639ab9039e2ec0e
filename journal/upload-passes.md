# How often an upload is read and hashed

**Problem.** 3.1 decompressed every upload to a batch twice, the second time for the digest that notices one run under two names, and hashed its tar nine times.

**Chosen.** The digest, still SHA-256, comes from the parser's pass. Each node hashes a new file once, and reads it back by two CRCs that it took from the same buffers.
