package io.cutcheck.previous.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import io.cutcheck.previous.catalog.BatchDeletionNotes;
import io.cutcheck.previous.catalog.Note;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class NoteFolderTest {
  @Test
  void aFullDiskHasRoomToBeginTheDeletionOfABatchEachTime() throws IOException {
    var small = Configuration.unix().toBuilder().setMaxSize(1 << 20).build();
    try (FileSystem disk = Jimfs.newFileSystem(small)) {
      Path store = disk.getPath("/store");
      var folder = new NoteFolder(store, 1 << 16);
      Note other = note(List.of(1L));
      Note begun = note(List.of(BatchDeletionNotes.BEGUN, 1L));
      for (String round : List.of("first", "second")) {
        Path filler = store.resolve("filler");
        Files.write(filler, new byte[(int) Files.getFileStore(store).getUsableSpace()]);
        assertThatThrownBy(() -> folder.put(round + "-other", other))
            .isInstanceOf(IOException.class);

        folder.put(round, begun);
        folder.put(round + "-other", other);

        assertThat(folder.read(round)).contains(begun);
        Files.delete(filler);
        folder.put(round + "-end", other);
      }
    }
  }

  private static Note note(List<Long> ids) {
    return new Note(Note.Kind.BATCH_CLEARED, "night", ids, null, null, null, null, null);
  }
}
