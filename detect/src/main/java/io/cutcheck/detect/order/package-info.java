/** The graph whose closed sets are the cuts in question, and ways to walk it. */
package io.cutcheck.detect.order;
