/**
 * What people look at: the page's files ({@link io.cutcheck.view.Page}), windows of a run's
 * space-time diagram ({@link io.cutcheck.view.Diagram}), a batch's failures in groups ({@link
 * io.cutcheck.view.Digest}), and all three in one file ({@link io.cutcheck.view.Attachment}).
 * Everything made here has a size that does not grow with the run or the batch.
 */
package io.cutcheck.view;
