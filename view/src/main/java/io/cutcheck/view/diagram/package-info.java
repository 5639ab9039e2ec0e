/** Lays out the space-time diagram of a verdict, and cuts windows of bounded size from it. */
package io.cutcheck.view.diagram;
