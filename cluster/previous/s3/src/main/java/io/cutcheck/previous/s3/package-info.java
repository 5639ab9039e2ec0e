/** Buckets on S3, or on a service that speaks its protocol, through the AWS SDK. */
package io.cutcheck.previous.s3;
