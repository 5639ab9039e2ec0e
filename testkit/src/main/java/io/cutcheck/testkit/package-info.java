/** Random tiny runs and queries, and the brute force that the other modules' tests trust. */
package io.cutcheck.testkit;
