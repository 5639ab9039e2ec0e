/** The commands by which a job tells of its validation, its progress and its verdicts. */
package io.cutcheck.cluster.catalog.job;
