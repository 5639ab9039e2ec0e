package io.cutcheck.trace;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** An archive that calls a hook before each read from any of its files. */
record HookedArchive(Archive archive, Runnable hook) implements Archive {
  @Override
  public List<Entry> entries() {
    return archive.entries().stream()
        .map(
            e ->
                e.content() == null
                    ? e
                    : new Entry(e.path(), e.size(), () -> hooked(e.content().open())))
        .toList();
  }

  private InputStream hooked(InputStream file) {
    return new FilterInputStream(file) {
      @Override
      public int read(byte[] into, int from, int length) throws IOException {
        hook.run();
        return in.read(into, from, length);
      }
    };
  }

  @Override
  public boolean mayHaveTopFolder() {
    return archive.mayHaveTopFolder();
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
