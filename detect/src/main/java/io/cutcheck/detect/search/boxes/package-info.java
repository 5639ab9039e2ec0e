/** What one unit does: split boxes, drop those that bounds rule out, and visit the small ones. */
package io.cutcheck.detect.search.boxes;
