/**
 * The web page: its static files, and the form of it that is saved as one file. The subpackages
 * compute what it shows, in a size that does not grow with the run or the batch.
 */
package io.cutcheck.view;
