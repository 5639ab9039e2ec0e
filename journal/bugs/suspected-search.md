# Suspected in the search

- **`DiskSpill`'s checksum does not cover a block's place.** True: `DiskSpillTest.neitherZerosNorASoundBlockFromAnotherPlacePass` got another block's cuts with no error.
  Fixed with [zeroed-spill-poisons-checkpoint](zeroed-spill-poisons-checkpoint.md).
