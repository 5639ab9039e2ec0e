/**
 * Interval arithmetic over a case: a box of cuts, and what each quantified name stands for. An
 * expression is a tree of {@link io.cutcheck.verify.interval.IntervalNode}s. At one cut, with every
 * name bound to one thing, each interval is a single value.
 */
package io.cutcheck.verify.interval;
