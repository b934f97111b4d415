/** Prepares a node to lead a kernel that is in use, so that callers do not wait for its code to be loaded and compiled. */
package dev.vatline.node.warm;
