/** The table of rules. Each subpackage has the rules for one family of goals. */
package io.cutcheck.detect.rules;
