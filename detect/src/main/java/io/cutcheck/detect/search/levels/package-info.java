/** Whether the full cut can be reached through false cuts, found out level by level. */
package io.cutcheck.detect.search.levels;
