/** JSON's tokens, and tables that intern them without making strings. */
package io.cutcheck.trace.text;
