/** Recognises what a formula means, and picks the methods that decide it. */
package io.cutcheck.detect.plan;
