/** Asserts cutcheck queries in JUnit 5 tests. Start at {@link io.cutcheck.junit.Cutcheck}. */
package io.cutcheck.junit;
