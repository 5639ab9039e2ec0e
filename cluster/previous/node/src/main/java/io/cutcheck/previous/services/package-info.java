/** Puts scheduling, uploads, jobs, searches and reports together for one node. */
package io.cutcheck.previous.services;
