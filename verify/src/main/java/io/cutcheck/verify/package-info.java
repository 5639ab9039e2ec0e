/** The independent checker: confirms evidence without knowing how it was found. */
package io.cutcheck.verify;
