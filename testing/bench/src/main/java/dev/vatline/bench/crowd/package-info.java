/**
 * Crowds of vats that are each light, and the calls of a neighbour beside them. Every call and timer is counted.
 *
 * <p>Always true here: the neighbour is in the crowd's kernel, and is called from a session in another.
 */
package dev.vatline.bench.crowd;
