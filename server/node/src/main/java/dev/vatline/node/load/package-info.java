/**
 * What a node measures of its own speed and of its kernels' work, and the record of what was moved because of that.
 *
 * <p>Always true here: no answer depends on a measurement of speed.
 */
package dev.vatline.node.load;
