package io.cutcheck.cluster.catalog.file;

import io.cutcheck.cluster.common.Blob;

/** Logs, a report or a checkpoint: a part of a stored file, with that part's hash and length. */
public record FileSlice(String file, long offset, Blob blob) {}
