package io.cutcheck.cluster.catalog.batch;

import io.cutcheck.cluster.catalog.Transaction;
import io.cutcheck.cluster.catalog.call.Call;
import io.cutcheck.cluster.catalog.run.RunUpload;
import io.cutcheck.cluster.common.UploadOrigin;

/**
 * What decides which rejections an upload mends, and what its own would be.
 *
 * @param origin null if it is not known
 * @param sentAt the call's position
 * @param block that which has recorded it
 * @param time of day, for people only
 */
public record UploadArrival(
    UploadOrigin origin, String receivedHash, long sentAt, long block, String time) {
  public static UploadArrival of(Transaction tx, RunUpload upload) {
    Call call = upload.call();
    return new UploadArrival(
        call.origin(), upload.receivedHash(), call.sentAt(), tx.position(), upload.time());
  }
}
