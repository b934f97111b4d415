/** How a node's process ends when it must, and how it tells which turn was to blame. */
package dev.vatline.node.fatal;
