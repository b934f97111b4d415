/** Runs a kernel on a loop: gives it packets and time, seals its batches and releases their output. */
package dev.vatline.node.drive;
