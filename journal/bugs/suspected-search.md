# Suspected in the search

- **`DiskSpill`'s checksum does not cover a block's place.** True: it covered only the block's bytes. It now covers the file, the place and the length, and
  `DiskSpillTest.neitherZerosNorASoundBlockFromAnotherPlacePass` puts one block in another's place. See [zeroed-spill-poisons-checkpoint](zeroed-spill-poisons-checkpoint.md).
