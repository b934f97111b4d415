/** The objects that each kernel has for itself: the directory, deployed programs and the making of vats. */
package dev.vatline.runtime.host;
