/**
 * The last resort against a turn that no limit stops. Its node names it to its peers before it ends, or after it has
 * restarted, and the next leader parks it without running it.
 */
package dev.vatline.runtime.fatal;
