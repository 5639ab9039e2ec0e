/** Puts scheduling, uploads, jobs, searches and reports together for one node. */
package io.cutcheck.cluster.services;
