/** A predicate's value at one cut, straight from the contract, with no rewriting. */
package io.cutcheck.verify.plain;
