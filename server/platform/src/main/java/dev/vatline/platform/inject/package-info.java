/** Delay, loss and partitions for real connections on one machine. */
package dev.vatline.platform.inject;
