/**
 * Holds a query against one run before anything is decided: its types, its schema, the size of its
 * arithmetic, and the signs of a typo that would otherwise pass for "never held".
 */
package io.cutcheck.query.fit;
