package io.cutcheck.cluster.upload;

/**
 * What became of one upload of a pack. With neither part, it is yet to be dealt with on its own.
 *
 * @param receipt an acknowledgement, or null
 * @param refusal why the catalog won't have it now, or null
 */
public record PackReceipt(UploadReceipt receipt, String refusal) {
  public static final PackReceipt LEFT_OUT = new PackReceipt(null, null);
}
