/** A formula compiled to flat arrays: its value at a moving cut, and its bounds over a box. */
package io.cutcheck.detect.search.program;
