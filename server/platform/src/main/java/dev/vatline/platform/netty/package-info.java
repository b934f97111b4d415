/** The real loops and connections. */
package dev.vatline.platform.netty;
