package io.cutcheck.cluster.catalog.file;

/** A slice with its file's row: all that the store needs to read it. */
public record LocatedSlice(FileRow file, FileSlice slice) {}
