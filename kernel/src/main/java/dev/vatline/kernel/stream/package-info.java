/** A reliable, ordered stream of frames to each other kernel, and the gate where a frame waits for those that it follows. */
package dev.vatline.kernel.stream;
