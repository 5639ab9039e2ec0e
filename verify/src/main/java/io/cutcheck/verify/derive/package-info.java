/** The checker's own computation of derived variables, by replaying each log. */
package io.cutcheck.verify.derive;
