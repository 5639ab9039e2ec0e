/** Where each of the engine's methods gives up. */
package io.cutcheck.detect.limits;
