/** Sorts the failures of many nights into issues, and says which of those are new. */
package io.cutcheck.view.issues;
