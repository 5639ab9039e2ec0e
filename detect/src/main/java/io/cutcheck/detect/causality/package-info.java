/** Sets of cuts given by bounds, and the happened-before tests that narrow them. */
package io.cutcheck.detect.causality;
