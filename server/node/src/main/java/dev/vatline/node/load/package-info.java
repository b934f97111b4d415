/** What a node measures of its own speed and of its kernels' work, and the record of what was moved because of that. */
package dev.vatline.node.load;
