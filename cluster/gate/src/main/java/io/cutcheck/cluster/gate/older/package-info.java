/** The tests under which 3.0 and 3.1 made their nights and mutes, which still bound those. */
package io.cutcheck.cluster.gate.older;
