/**
 * What the operations of one key mean, and the searches that show that no order explains them, or
 * that every schedule has one. {@code verify.graph} lists them, and knows the order of events.
 */
package io.cutcheck.verify.history;
