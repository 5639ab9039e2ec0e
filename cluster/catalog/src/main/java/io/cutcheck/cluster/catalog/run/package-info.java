/** The rows of runs, with their tags and indexes. */
package io.cutcheck.cluster.catalog.run;
