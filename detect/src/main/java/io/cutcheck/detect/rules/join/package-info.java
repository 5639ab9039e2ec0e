/** Rules that decide a predicate by joins, without writing its quantifiers out. */
package io.cutcheck.detect.rules.join;
