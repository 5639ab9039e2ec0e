/** Rules that work on the query as it was written, and the one that writes it out as a formula. */
package io.cutcheck.detect.rules.text;
