/**
 * Single ways through a run. They find witnesses and avoiding schedules, and prove nothing else.
 */
package io.cutcheck.detect.search.walk;
