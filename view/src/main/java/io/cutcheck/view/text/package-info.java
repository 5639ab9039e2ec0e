/** Limits the length of text that came from logs or suites. */
package io.cutcheck.view.text;
