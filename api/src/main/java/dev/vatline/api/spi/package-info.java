/**
 * What the API needs from the runtime. Programs do not use it.
 *
 * <p>Always true here: a thread has at most one current turn, and only the runtime sets it.
 */
package dev.vatline.api.spi;
