package io.cutcheck.verify.rules;

import io.cutcheck.verify.term.Term;

/**
 * A duty: to show that the term is false at every cut of the box.
 *
 * @param whole whether only the term has been split so far, and not the box; flows are tried on
 *     such cases alone, since they cost a pass over the whole run
 */
record OpenCase(Term term, CutInterval box, boolean whole) {}
