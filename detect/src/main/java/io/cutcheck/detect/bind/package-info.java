/**
 * Binds a query to a run: writes its aggregates out, and folds all that the run leaves constant.
 */
package io.cutcheck.detect.bind;
