/** Turns a Jepsen history into a run, with the suite that judges its workload. */
package io.cutcheck.importer.jepsen;
