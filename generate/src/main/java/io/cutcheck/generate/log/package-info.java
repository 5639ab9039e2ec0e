/** Writes simulated events straight into the bytes of their logs. */
package io.cutcheck.generate.log;
