/** What vats log and the stacks of their failures: the loggers that programs get, and each node's latest lines. */
package dev.vatline.runtime.logging;
